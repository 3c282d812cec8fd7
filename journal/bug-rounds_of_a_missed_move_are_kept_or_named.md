# A left-out copy is dropped for another history that is as long

**Found by:** a model that wrote none of the code, testing the fixes to `recover`.

**How it showed, and why:** A node was away from `recover`, and its stream moved again and grew past the node's copy.
`LeftOut::on_response` compares only the number of committed entries, so the node dropped ten acknowledged shots, set nothing
aside, and no `recover` named the stream.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is expected to fail.

**Cost:** None known.

**Left open:** The copy could send its commit mark, and go only once a quorum holds it. Where they have trimmed past it, it should
be set aside and named if a recovery came after its placement.
