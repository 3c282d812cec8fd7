# Streams of 0.2.0 raised a false alarm

**Found by:** a model that wrote none of the code, testing returning nodes. [An unreleased
fix](../recovery/bug-a_second_returning_node_names_rounds_that_were_read_past.md) caused it.

**How it showed, and why:** A stream that 0.2.0 opened has no resumption number, and two missing numbers counted as different. So
after its other disks were lost one at a time, a returning node said that rounds might be lost.

**Fix:** They count as equal. A resumption by this program always makes a number.

**Test:** `Simulation.NamesNoEarlierReleasesStreamWhoseReplicasLostTheirDisksOneAtATime`, seen failing without the fix.

**Cost:** None.
