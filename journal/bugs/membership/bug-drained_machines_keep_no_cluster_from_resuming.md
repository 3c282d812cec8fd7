# Drained machines that were off kept a cluster from resuming

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Eight nodes of twelve were back, with three voters. A voter had to hear half of its neighbours, and those include the drained machines with the next ids.

**Fix:** It needs half of those that are at work. Drained ones still exchange heartbeats, since they may vote. One that the disk calls new still counts, since the disk may be old.

**Test:** `Members.DrainedOnesThatAreOffKeepNoVoterFromResuming`.

**Cost:** A drained machine no longer helps to make that half.
