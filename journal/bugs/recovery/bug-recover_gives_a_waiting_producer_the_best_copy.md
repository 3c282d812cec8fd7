# After `recover`, blank replicas outvoted the intact one

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** A producer that waited through `recover` found the stream empty, and the one intact copy was dropped.

**Cause:** A node adopted a stream as a voter if its placement was newer than the first catalog that this run had read. `recover`
can bring back a stream that such a catalog lacked.

**Fix:** A stream that the journal lacks, and whose placement is from before the last recovery, is adopted as lost.

**Test:** `Restore.BlankReplicasThatARecoveryListsDoNotOutvoteTheIntactOne`.

**Cost:** None known.
