# Openings failed beside a removed node that still ran

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The removed node took openings and their models, but no replica would fetch a model from it.

**Fix:** It hangs up on clients: see [the removed machine](../decoding/bug-a_removed_machine_acknowledges_nothing.md).

**Test:** `test_streams_open_beside_a_removed_node_that_still_runs`.

**Cost:** None known.
