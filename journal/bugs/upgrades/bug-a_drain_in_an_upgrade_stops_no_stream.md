# In mid-upgrade, a move whose newcomer died stopped its stream

**Found by:** a model that wrote none of the code, testing the fixes to moves.

**How it showed, and why:** The stream had two of its three replicas, and took nothing while the drain ran. The upgraded replica [undid the move](../results/bug-a_move_whose_newcomer_dies_stops_no_stream.md),
but the command repeats its change at the first node that answers. That one ran 0.3.0, and began the move again.

**Fix:** Commands ask upgraded nodes first. Until the cluster's version rises, any upgraded node that sees a stuck move undoes it, and not only a replica.

**Test:** `tests/bugs/fixed/a_drain_in_an_upgrade_stops_no_stream.py`.

**Cost:** None. A command of 0.3.0 still has that release's bug until the nodes are upgraded.
