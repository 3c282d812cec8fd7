# After `recover`, a name gave a deleted stream's rounds

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A stream was deleted and opened anew after the backup. `recover` brought the old one back, and later
renamed the live one without a word.

**Fix:** A stream that the base never saw takes the name from an earlier one, which must have been deleted by then. `recover`
names each stream that it renames.

**Test:** `Rebuild.GivesANameToTheStreamThatTookItAfterTheBackup`.

**Cost:** None known.

**Left open:** A user who was added after the backup stays unknown, though her streams come back.
