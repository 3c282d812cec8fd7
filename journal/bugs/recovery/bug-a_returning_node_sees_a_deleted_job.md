# A returning node missed a deletion

**Found by:** a model that wrote none of the code, testing what the program relies on.

**How it showed, and why:** etcd 3.4 leaves out the deletions of the revision that it has compacted up to, and the watch could
start just there.

**Fix:** The watch starts one revision earlier and skips it. etcd then either has all that follows, or refuses, and the node reads
the catalog whole.

**Test:** `RealEtcd.AWatchNeverPassesOverADeletionThatWasCompacted`.

**Cost:** None known.
