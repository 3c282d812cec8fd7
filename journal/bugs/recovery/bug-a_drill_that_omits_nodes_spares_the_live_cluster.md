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

## The three cases that this left

| The drill's file | Now |
|---|---|
| Names new nodes, and the live ones are silent as it starts | The node must run, for `recover`. But it turns clients and commands away for as long as its file lacks half of the catalog's members and names an unknown machine. So does an intact node that slept through most replacements, until it has caught up, and one whose file is from before such replacements under 0.2.0, which recorded none. A first version spared that one by looking only at higher ids, and a tester's drill with lower ones got through. |
| Omits the others, and a release before 0.3.0 made the backup | The journal's files show that they are a copy, which is then taken to have run with all members. Such a backup of a grown cluster's first node needs the present file. |
| Has most nodes at their own addresses | **Open.** |

The scripts are `a_drill_spares_a_live_cluster_that_was_silent.py` and `a_drill_of_an_earlier_backup_spares_the_live_cluster.py`, in `tests/bugs/fixed`.

**Why the last can't be fixed:** One idea was that a copy joins live members only on a flag. But such a file names the live nodes, so commands reach those without the copy, whether it runs or not.
Nothing in a request says that it was meant for a drill. The flag would also keep every restored minority from rejoining by itself. `tests/bugs/open/a_drill_with_the_live_file_spares_the_live_cluster.py` shows it.
Nor is the live cluster safe from a drill's `recover --gone`, which takes the operator's word that those machines have left.
A second reader checked this. The script's two files are equal byte for byte, so its steps are exactly those of an operator who restores one node and then means to delete a stream.

**Nor can it be refused.** The command goes to live nodes, with the live file and certificate, from a user who may delete. Whatever refuses it refuses every real deletion too. The file's `id` changes nothing, since a copy has it.

**What replaces such a drill:** [`seamgrid restore DIR --as NAME`](../../decisions/founding.md#drills) runs copies under a name and addresses of their own, and writes the file for them. The manual describes no other way.
`tests/disks/test_restore_command.py` deletes a stream in such a drill, beside the running original.
