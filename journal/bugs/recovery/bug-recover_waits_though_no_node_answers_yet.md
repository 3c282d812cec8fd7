# `recover` gave starting nodes no time if none answered yet

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Run just after the nodes were started, it failed at once with "no node gave its status". That check threw out of the loop that [waits for them](bug-recover_waits_for_nodes_that_are_starting.md).

**Fix:** It checks after the wait, unless a node turns the caller away.

**Test:** `test_recover_waits_though_no_node_answers_yet`, which fails without the fix.

**Cost:** On a cluster that is stopped, the error takes 20 s.
