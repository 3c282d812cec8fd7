# A snapshot that is copied over the data goes unnoticed

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to disks.

Beside a peer that had been away since, 10 of 20 acknowledged shots were left.

**Cause, as read.** Files that are overwritten keep their birth times.

**Test.** `tests/bugs/open/a_snapshot_that_is_copied_over_the_data_loses_no_round.py`.
