# A lying client leaves its stream's replicas `catching_up`: fixed in part

**Found by:** the authors, while mending [a false release](../upgrades/bug-a_false_release_makes_no_node_unhealthy.md). No shipped client does it.

**How it shows:** The replicas wait for `seamgrid recover`, and aren't `safe_to_stop`, until that stream is deleted. Other streams go on.

**Fixed:** A cursor that goes back behind a release, needs discarded rounds, or lies in a shot that the log hasn't reached. A replica takes none of these.

**Test:** `FalseCursor.MakesNoNodeUnhealthy`, each of whose three lies failed before.

**Cost:** None known.

**Left open:** A client that tells each replica something else, such as another first entry, and calls it committed. Each hears only what an honest client could have said, so no check of its own can refuse it.
Replicas would have to hear each mark from a majority before they commit it. That adds a hop to every correction, and six or twenty messages to every batch. It wasn't built.
[Three tries](../upgrades/bug-a_false_release_makes_no_node_unhealthy.md) without that failed: the last blamed the client afterwards, and also blamed honest ones in 9 of 3,000 seeds.
Nor can a later comparison be sure. Replicas whose disks went back unnoticed, and that an honest client then wrote to, also hold different committed entries, and calling those healthy would let an operator stop the only copy of acknowledged rounds. `tests/bugs/open/a_false_commit_makes_no_node_unhealthy.py` shows it.
