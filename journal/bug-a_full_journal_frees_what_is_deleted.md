# A full journal couldn't free itself

**Found by:** a model that wrote none of the code, testing faults under a recorded load.

**How it showed, and why:** A segment is removed only after a frame says so, and that frame waited for room behind the others.

**Fix:** A journal that has passed 128 MiB keeps as much again in two allocated files. On a full disk it removes them only while it
has segments to free, and it makes them again before any other write. Spare segments go first.

**Test:** `test_a_full_journal_frees_what_is_deleted`.

**Cost:** 128 MiB of disk on each node that has been loaded, and one flag set at each step of reclaiming. Speed wasn't measured.

**Left open:** Another program that takes the released room first can still hold the journal up. A batch that no disk can read
pins its segment until its stream is deleted.
