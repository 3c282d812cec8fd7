# Founding by order, and trying a backup

## The problem

A cluster of one node grew to three. Its founder was wiped while the others were off, and started with its first file. It founded a second cluster,
and [acknowledged 20 shots that were later set aside](../bugs/recovery/bug-a_wiped_node_with_its_first_file_founds_no_second_cluster.md). Three rounds of guards had each guessed from sizes and timing whether an empty node was new.
The bytes are the same on the first day and after the wipe, so only the operator knows.

Likewise, the only way to try a backup was to start it at its own addresses, where it [could be taken for the live node](../bugs/recovery/bug-a_drill_that_omits_nodes_spares_the_live_cluster.md).

## Who may found

| Option | Verdict |
|---|---|
| Every cluster needs `init` | The only rule without a hole. Not chosen: every script that follows an earlier manual starts three or more nodes and waits, and would wait for ever. |
| A key in the file that allows founding | The first file keeps it, so the wiped founder has it too. |
| Only clusters of one or two nodes with credentials need `init` | Leaves no way for a larger cluster to be safe. |
| Those, and any cluster whose file `init` has marked | Built first. We had searched for scripts that it would stop, and missed those whose set-up has credentials by default: they start one node on loopback, and waited for ever. |
| **The same, but on loopback only if the folder of credentials has another node's certificate** | Chosen. On one machine, `machine add` writes into the folder that the founder reads, and a wipe leaves that alone. The manual has every cluster of several machines begin with `init`. |

The order is a request that names the node's run, and is kept only in memory. One node that awaits it stops all from founding. `up` gives it too, since it runs every node of its one file.

## What `init` writes, and when

| Option | Verdict |
|---|---|
| The id, after founding | The files that the nodes were started with would stay unmarked, unless they were handed out twice. |
| The id, before founding | An interrupted `init` can't be told from a second one after a wipe. Two clusters could then share an identity, and journals would pass for each other's. |
| **`id = "new"` before, and the id after** | Chosen. Each founding draws its own identity. A node with a real id founds nothing, even on an order. |
| Also a number that counts changes of machines, which a node must have reached | Not built. Every `machine` command would write a key that 0.4.0 refuses, and a whole restore would need `recover` after a machine had come and gone. Old disks are the business of stamps and marks. |
| An id excuses a file from the guards against drills | Not built. A live file that is copied and edited by hand keeps its id, so that would reopen a loss to end a refusal. The refusal has [another fix](../bugs/clients/bug-a_machine_that_never_came_turns_no_client_away_later.md). |

No other command adds the key, and `init` adds it to a running cluster's file only from cluster version 6 on.

## Drills

| Option | Verdict |
|---|---|
| Rewrite the backup in place | A slip would spoil the only backup, or a stopped live node. |
| Give the copy a new identity | The journal has it too, and the log's history code would have to change. |
| **Copy it, with a new name and loopback addresses, and without etcd's data** | Chosen. Every greeting, command, key in etcd and saved catalog is checked by name. The copy holds no live address and no certificate. It costs the backup's size in disk, and a `recover`, which a drill should practise anyway. |

Without `--as`, `restore` moves each segment's time of modification back. That is the sign by which nodes already know a copy, so nothing new is stored.

## The holes that remain

| Hole | Proof |
|---|---|
| A file that `init` never marked, and that has three or more nodes, or is on loopback with no later node's certificate beside it. All its nodes are wiped, all later machines are silent, and the client has that file too. | Every byte is as on the first day. Refusing means refusing the first day of every cluster that follows an earlier manual. `init` on the running cluster closes it, once one of those nodes has the new file. |
| The operator runs `init` or `up` on a wiped founder, with a first file. | That is the order. The guard by the callers' count of nodes, and any file with the id, still turn clients away. |
| A command with the live file, meant for a drill | [It reaches the live nodes](../bugs/recovery/bug-a_drill_that_omits_nodes_spares_the_live_cluster.md) whether a copy runs or not, and is byte for byte a command meant for them. |
| A copy of a cluster's only node lacks what came after it, marked or not. | No other disk has those rounds, or knows of them. |
| A snapshot that is put back without `restore`, across a reboot | See [the rolled-back disk](../bugs/recovery/bug-a_rolled_back_disk_loses_no_round.md). |
