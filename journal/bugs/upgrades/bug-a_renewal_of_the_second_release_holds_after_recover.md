# A renewal that 0.2.0 made didn't hold after `recover`

**Found by:** a model that wrote none of the code, testing the fixes to `recover`.

**How it showed, and why:** A certificate was renewed under 0.2.0, and the cluster was upgraded and then recovered from an older backup. The old certificate
worked again, even after a node that knew the new one had returned. That release lists no replaced keys, so the node's newer key couldn't be told from an older one.

**Fix:** A recovery dates each key that it restores, with the revision and the term of the copy that it came from. A copy whose own history went through that
moment, and that has another key, has a later one. So the order in which nodes return doesn't matter.

A higher revision alone would have been wrong. A fork, or another recovery from an older backup, has a higher revision and the older key. And the date is tied
to its key, since a renewal after the recovery must stand. Nodes of 0.2.0 drop the date when they rewrite the record, which also leaves the catalog's key standing.

**Tests:** `Rebuild.KeepsTheLatestRenewalOfTheSecondReleaseInWhateverOrderNodesReturn` and `AHigherRevisionAloneBringsBackNoKey`.

**Cost:** One optional field at the end of a user's record. A recovery that 0.2.0 itself ran dates nothing.
