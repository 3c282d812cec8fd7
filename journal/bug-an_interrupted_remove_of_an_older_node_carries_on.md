# An interrupted removal of an older node can't be run again: not fixed

**Found by:** a model that wrote none of the code, testing the machine commands.

**How it showed, and why:** A node of 0.2.0 that joins in mid-upgrade never clears `is_new`. Once it is draining, `has_never_come`
takes it for one that never started, so the drain is skipped and the removal refused. Nothing is lost.

**Fix:** None was tried, since it was found as the code froze. `has_never_come` should also require that no stream is on the node.

**Test:** `tests/bugs/open/an_interrupted_remove_of_an_older_node_carries_on.py`, which needs `$SECOND_RELEASE`.

**Cost:** None.
