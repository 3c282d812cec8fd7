# A backup whose cluster file omitted the other nodes acted on the live cluster

**How it showed, and why:** A copy was started at the address of its stopped machine, under a file that named only itself. It went by the addresses in its catalog, and `stream delete` on the drill deleted the live stream.
The founder of a cluster that has grown from one node has the same directory and the same file.

| Option | Verdict |
|---|---|
| Refuse every file that omits half of the members | Not built. A grown cluster's first nodes would no longer restart with the file that they have always had. |
| Refuse commands whose file omits them | Not built. A client needs only one address. |
| Refuse any file that drops a member which still answers | Not built. One file that was rolled back could keep a whole cluster from starting, depending on the order of the starts. |
| **Remember the last run's file, and refuse one that drops half of its members** | Chosen. |

**Fix:** The saved catalog has the ids of its run's file. If the next file omits or moves half of those that are still members, the node serves nothing, and its log says why. A backup from before most machines were replaced must
still start. So it does if the file has more than half as many nodes as before, and none of the dropped ones answers as a member. As before, it also goes on once the file's nodes show that the directory is merely old.

**What failed:** Saving every id of the file. One that was then used again elsewhere made the unchanged file look as if it had moved a member, which
`test_a_node_starts_with_an_old_file_that_has_one_of_three_ids_elsewhere` caught. Such ids are left out, so no file is refused for being what it was.

**Tests:** `test_a_backup_reaches_no_cluster_that_its_file_omits`, and for the other side `test_a_node_starts_with_the_file_from_before_its_cluster_grew`.

**Cost:** A field is appended to the saved catalog.

**What is left:** A backup that an earlier release made has no such ids. A drill that has most of the nodes at their own addresses is a restore of the cluster itself. So is one that names enough new nodes, while the live ones are silent as it starts.
