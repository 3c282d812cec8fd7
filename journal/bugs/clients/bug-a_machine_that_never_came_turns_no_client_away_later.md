# Healthy nodes with an old cluster file turned every client away

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** [The guard against drills](../recovery/bug-a_drill_that_omits_nodes_spares_the_live_cluster.md) took any unknown id in a node's file for a later machine. But the catalog has also forgotten
those that never came, and those that 0.2.0 removed. So once the file had only half of the members, the node refused all clients, and still showed as `serving`.

**Fix:** A file is only old if the catalog knows most of its nodes, and has a member of a higher id than the unknown ones.

**Not chosen:** Either sign alone. Drills with lower ids got past the second, and a drill of two backups and one new node would get past the first.

**Tests:** This script, and `an_upgrade_with_a_file_from_before_one_replacement_stops_no_stream.py`, in `tests/bugs/fixed`.

**Cost:** A drill that shows both signs, and starts while the live nodes are silent, joins them. Most of its nodes are then at their own addresses, which is the known open case.

**What that left:** If the forgotten machine had the highest id, the node still needed the present file.

## A fix for that, which was undone

A node was made to excuse any unknown machine that it had itself seen as a member. The script then passed. But a tester's drill used the id of a machine that had been awaited at the backup, got past the guard, and deleted a live stream
(`tests/bugs/fixed/a_drill_with_an_awaited_id_spares_a_live_cluster.py`). Requiring that it had seen *all* unknown machines stopped that drill, but not one whose only new id is the awaited one: its node has the same disk and file as a real one.
A refusal that a restart with the present file ends is better than a loss, so the fix is gone.

## The fix that stayed

The undone fix asked whether the *unknown* machines had been members. This one asks it of the whole file: did one catalog that this disk held have every node of the file at its address, and were those most of its members?
Then the file was this cluster's own, and the guard no longer applies to it, however old it grows. The saved catalog has a checksum of that file's nodes, so this outlasts restarts.

The drills that beat the undone fix name a machine that was never a member, or lack most members. A drill that passes this test has the live file of its backup's day, which no guard can stop anyway.

**Tests:** `a_last_machine_that_never_came_turns_no_client_away.py` and the drill's script above, in `tests/bugs/fixed`, and `OwnPlace.AFileThatOnceMatchedIsNoDrills`.

**Limit:** A node that is wiped, and then started with that old file, has seen no such catalog. It has the same disk and file as a drill's empty node, so it turns clients away, and says to use the present file.
