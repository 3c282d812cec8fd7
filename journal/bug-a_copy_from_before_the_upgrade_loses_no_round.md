# A backup from before the upgrade goes back unnoticed

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to disks.

It was put back beside a peer that had been away since. Of 20 acknowledged shots, 10 were left.

**Cause, as read.** An earlier release wrote no `journal/birth`, so nothing shows that it is a copy.

**Test.** `tests/bugs/open/a_copy_from_before_the_upgrade_loses_no_round.py`.
