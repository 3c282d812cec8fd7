# `stream delete` left a program's noise behind

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The command matched only the given name, so the program's `#noise` streams went on counting against its user's limits. The clients' `delete_stream` took them.

**Fix:** It deletes them in the same change, even if the program itself has gone.

**Test:** The script.

**Cost:** None.
