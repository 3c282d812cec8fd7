# `recover` names a stream that was rightly deleted

**Open.** It is the cost of [an earlier fix](../membership/bug-a_replaced_catalog_discards_no_unnamed_stream.md), and a false alarm: a node that hears of a deletion only together with a recovery sets the rounds aside, and names the stream.

Three ways to tell a right deletion were weighed, and none was built, since each could discard rounds unnamed:

| Sign | Why it isn't enough |
|---|---|
| The node's own disk is intact | With one restored replica, it may have taken rounds after the deletion. Streams resume without etcd. |
| The recovery heard most of the replicas | In a recovery most disks are old or empty, and vouch for nothing. |
| The deletion came after the recovery | The catalog dates deletions only for 256 groups of names. |

**Why no rule over what is stored can do it.** Take the script, but let node 1 be restored from before the deletion, resume the stream with node 2, and take more rounds, before it is wiped.
Nodes 0 and 1 end as in the script. Node 2 has the same catalog and a longer stream, and no disk says how long the stream was when it was deleted: the catalog keeps only a sum. So whatever is silent in the script discards acknowledged rounds unnamed here.

A sure sign would be each deleted stream's last length, kept for ever. The catalog's memory of deletions is bounded on purpose.

**Test:** `tests/bugs/open/recover_names_no_stream_that_was_rightly_deleted.py`.
