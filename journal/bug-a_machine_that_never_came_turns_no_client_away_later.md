# Healthy nodes with an old cluster file turned every client away

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** [The guard against drills](bug-a_drill_that_omits_nodes_spares_the_live_cluster.md) took any unknown id in a node's file for a later machine. But the catalog has also forgotten
those that never came, and those that 0.2.0 removed. So once the file had only half of the members, the node refused all clients, and still showed as `serving`.

**Fix:** A file is only old if the catalog knows most of its nodes, and has a member of a higher id than the unknown ones.

**Not chosen:** Either sign alone. Drills with lower ids got past the second, and a drill of two backups and one new node would get past the first.

**Tests:** This script, and `an_upgrade_with_a_file_from_before_one_replacement_stops_no_stream.py`, in `tests/bugs/fixed`.

**Cost:** A drill that shows both signs, and starts while the live nodes are silent, joins them. Most of its nodes are then at their own addresses, which is the known open case.

## If the forgotten machine had the highest id

The node still turned clients away. Now it serves if it has itself seen every unknown machine as a member, since it started or in its saved catalog. A drill's new nodes were never members.
A first version excused each such machine by itself, and a tester's drill that used one awaited id got past the other signs (`a_drill_with_an_awaited_id_spares_a_live_cluster.py`). One whose only new id was awaited at the backup still does.
Noting it among the catalog's former members wasn't chosen, since `recover` takes those for machines that have left. `a_last_machine_that_never_came_turns_no_client_away.py` is the test.

**Limit:** A node that starts again with that file after the removal needs the present one, as its refusal says.
