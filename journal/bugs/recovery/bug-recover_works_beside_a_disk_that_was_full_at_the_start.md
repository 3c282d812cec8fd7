# `recover` timed out if the only copy's disk was full at its node's start

**Found by:** a model that wrote none of the code, testing the fixes to `recover`.

**How it showed, and why:** A stream in doubt needs every replica's answer, and a replica answered only once it had saved the asker's new
incarnation. A run starts a new segment, so this node could save nothing. A disk that fills later did no harm, since the open segment has
room reserved. The timeout didn't say which node was awaited.

**Fix:** A replica whose disk has been stuck for 3 s answers an operator's order without saving, and calls itself lost. Such an answer gives its rounds, and
promises nothing. Nodes report whose answers they lack, and a timeout of `recover` lists those nodes and the unhealthy ones.

**Test:** `OnlyCopy.IsRecoveredFromADiskThatWasFullAtTheStart`, `test_recover_takes_the_only_copy_from_a_disk_that_was_full_at_the_start`,
`test_recover_names_the_node_that_a_stream_waits_for`.

**Cost:** A field is appended to the recovery request, and one to a node's report.
