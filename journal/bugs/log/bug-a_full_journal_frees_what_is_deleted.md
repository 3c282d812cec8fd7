# A full journal couldn't free itself

**Found by:** a model that wrote none of the code, testing faults under a recorded load.

**How it showed, and why:** A segment is removed only after a frame says so, and that frame waited for room behind the others.

**Fix:** A journal that has passed 128 MiB keeps as much again in two allocated files. On a full disk it removes them only while it
has segments to free, and it makes them again before any other write. Spare segments go first.

**Test:** `test_a_full_journal_frees_what_is_deleted`.

**Cost:** 128 MiB of disk on each node that has been loaded, and one flag set at each step of reclaiming. Speed wasn't measured.

## Beside another program

The authors had listed this: a program that took the released room first left the journal stuck, however much it could have freed.

**Fix:** The room isn't released. The current segment is copied into a file of the reserve, which takes its name. Only a frame that fits none still has them removed.
The reserve is now a file of 128 MiB, for a segment and all that may wait, and one of 64 for the next segment. A segment ends at 60 MiB, so that its last frame fits.

**Test:** The same, with `has_rival`.

**Cost:** 64 MiB more of disk, and a copy of up to 60 MiB when the disk is full.

## Behind an unreadable batch

Segments are freed in order, so a batch that no disk could read kept every later one until its stream was deleted.

**Fix:** After 40 failed reads its record is written again without it, and the stream's state says where it lies. That file stays, and the others go.
Writing zeros in its place would be simpler, but loses the batch if the errors pass.

**Test:** `BadSpot.PinsOnlyItsOwnSegmentAndLosesNothingIfItPasses`.

**Cost:** One appended field in a stream's state. An earlier release would delete such a file.
