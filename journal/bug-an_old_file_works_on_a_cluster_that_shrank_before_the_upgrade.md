# A cluster that shrank under 0.2.0 turned away its old file

**Found by:** a model that wrote none of the code, testing the fixes to the operator's tools.

Seven nodes had become three. After the upgrade, all three turned away a client with the file of seven, since 0.2.0 recorded no removals.
[The guard against a second cluster](bug-a_wiped_node_with_its_first_file_founds_no_second_cluster.md#while-all-the-others-are-away) caused it.

**Fix:** A catalog notes at its founding that it will know all its former members. Only such a one, or a node that has none yet, judges a caller's count. A second cluster that this release founds is always of that kind.

**Not chosen:** The ids that a node's disk has known. A disk that was wiped since has forgotten them.

**Tests:** `tests/bugs/fixed/an_old_file_works_on_a_cluster_that_shrank_before_the_upgrade.py`, and for the guard `test_a_wiped_node_with_its_first_file_keeps_up_no_second_cluster`.

**Cost:** A field is appended to the catalog's metadata. A second cluster that an earlier release founded isn't guarded, as it wasn't under that release.
