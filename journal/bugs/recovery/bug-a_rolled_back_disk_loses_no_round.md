# A whole disk that is rolled back can lose acknowledged rounds: no fix is possible

This is what is left of [disks that go back unnoticed](bug-old_disks_resume_unnoticed.md#a-whole-disk-that-is-rolled-back), whose entry has the proof.

**Test:** `tests/bugs/open/a_rolled_back_disk_loses_no_round.py`, in the log's simulator.
