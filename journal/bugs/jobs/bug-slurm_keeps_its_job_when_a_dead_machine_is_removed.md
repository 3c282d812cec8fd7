# A changed cluster file wiped a Slurm cluster

**Found by** a model that wrote none of the code, testing the operator's tools. After `machine remove`, or an edit of a limit, every machine deleted its node's data, and the job was gone.

**Cause.** The script founds another cluster when machines fail at the start. The machines took any change of the file's text for that.

**Fix.** They watch a file of their own, `founders`, which only the script writes. The cluster's name wouldn't do, since two sets of machines of one size share it.

**Test.** `test_slurm_keeps_its_nodes_when_their_cluster_file_is_edited`, under stand-ins for Slurm.

**Cost.** None.
