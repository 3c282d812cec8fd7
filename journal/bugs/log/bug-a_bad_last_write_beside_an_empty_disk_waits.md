# An empty disk settled the doubt about a bad last write

**Found by:** a model that wrote none of the code, testing the fixes to the log.

One holder had a flipped bit in its last write, and the other came back empty. 210 shots silently became 10, since a lost replica's answer counted like an intact one's.
The stream now waits for an operator, as `Misgivings.ABadBatchBesideAnEmptyDiskWaitsForAnOperator` shows. [The entry on the last write](bug-a_flipped_bit_in_the_last_write_loses_no_round.md) has today's rule and its cost.
