# `nobody` got into root's private cluster

**Found by:** a model that wrote none of the code, testing the guards of a cluster's ports and users.

**How it showed, and why:** A node with an empty disk took its catalog of revision 0 for one that wasn't upgraded, and so admitted
`nobody` as a node of the first release. The connection then stayed open.

**Fix:** Only a catalog that has been read and is at version 1 admits `nobody`, and open connections are checked again when the
version rises.

**Test:** `test_a_node_with_an_empty_disk_admits_no_other_user`.

**Cost:** None known.
