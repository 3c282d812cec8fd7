# After `recover`, a name gave a deleted stream's rounds

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A stream was deleted and opened anew after the backup. `recover` brought the old one back, and later
renamed the live one without a word.

**Fix:** A stream that the base never saw takes the name from an earlier one, which must have been deleted by then. `recover`
names each stream that it renames.

**Test:** `Rebuild.GivesANameToTheStreamThatTookItAfterTheBackup`.

**Cost:** None known.

A user who was added after the backup stayed unknown, until [a later fix](bug-a_replaced_certificate_stays_out_after_recover.md). `test_a_user_who_was_added_after_the_backup_comes_back` checks that.
