# A cluster that shrank under 0.2.0 turned away its old file

**Found by:** a model that wrote none of the code, testing the fixes to the operator's tools.

Seven nodes had become three. After the upgrade, all three turned away a client with the file of seven, since 0.2.0 recorded no removals.
[The guard against a second cluster](../recovery/bug-a_wiped_node_with_its_first_file_founds_no_second_cluster.md#while-all-the-others-are-away) caused it.

**Fix:** Every release has saved the ids that a node's disk knew at its starts. Those now count too, unless the catalog was founded by this release and so knows all its former members.

**What failed:** At first such older clusters weren't guarded at all. Another tester then had a founder's backup, from before its cluster grew, acknowledge rounds to a client with the present file.

**Tests:** This script, and `an_upgraded_founders_backup_turns_away_the_grown_clusters_clients.py`, in `tests/bugs/fixed`.

**Cost:** A field is appended to the catalog's metadata.

**Still open:** If most disks never started among the larger cluster, as after they were wiped, nothing tells them from such a backup. The old file is then still refused: `tests/bugs/open/an_old_file_works_on_a_shrunken_clusters_new_disks.py`.
