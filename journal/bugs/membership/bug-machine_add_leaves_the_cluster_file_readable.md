# `machine add` made the cluster file unreadable to the nodes

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The file was written anew under root's umask of 027, and the node's next start failed.

**Fix:** It keeps its mode and group, and its owner if root writes it.

**Test:** `test_the_cluster_file_keeps_its_mode`. It costs nothing.
