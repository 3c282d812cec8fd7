# A cluster that shrank under 0.2.0 turns away its old file: kept as a cost

**Found by:** a model that wrote none of the code, testing the fixes to the operator's tools.

Seven nodes had become three. After the upgrade, all three turned away a client with the file of seven, since 0.2.0 recorded no removals.
[The guard against a second cluster](bug-a_wiped_node_with_its_first_file_founds_no_second_cluster.md#while-all-the-others-are-away) causes it, and stays since it prevents a loss. It is a known issue, and has no test.
