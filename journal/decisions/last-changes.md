# `recover` replays etcd's files

## The problem

A node saves its copy of the catalog up to 2 s after etcd has a change. `recover` made up for that by [starting a quorum only to read it](suspect-disks.md#recover-under-resume--all).
With one wiped and one dead node of three there is no quorum. On real nodes, a confirmed revocation, a new user and a deletion were then lost, though the intact disk had all three in etcd's log.

**A wrong guess.** That this was beyond any cure, since most disks were gone. The proof covers only changes that no answering disk has.

## The options

| Option | Verdict |
|---|---|
| Apply the log to the node's copy of the catalog | Not enough. Each transaction has conditions on when its keys were last written, which the copy doesn't keep, and nothing ties an index of the log to a revision. |
| Start etcd on a scratch copy, with a raised commit index and `--force-new-cluster` | Not built. It needs a process, sockets, a timeout and room for a copy, and `recover` must work on full disks. It also has to write etcd's format, where the next only reads it. |
| **Read etcd's store, and apply the log to it in memory** | Chosen. It is a function of the files, and it replaces the quorum that was started for reading, with its lease, its two attempts and its 15 s waits. |

The price is about 400 lines that know etcd's formats: bbolt's tree, and the few requests that our gateway makes. An unknown format or condition is an error, and `recover` then warns and goes by the saved copies.
`RealEtcd.ItsLogAndAnEarlierStoreGiveWhatItServed` gives a real etcd 700 random transactions, with a compaction and alarms. It then puts back a store from 400 transactions earlier, and the replay must give each key, value and revision that etcd served.

**What a tester found.** With two clients opening and deleting streams up to the power loss, 6 of 9 runs still lost changes, with a warning. A saved copy has only the sum of the nodes' counts of deletions,
so the check that no stream has vanished failed on sound files. The quorum's reading had the same fault. The counts now come from the store, and `RealEtcd.ASavedCopyIsBroughtUpToItsFiles` shows it.

## The end of the log

A member notes what is committed only with its next write, or when it saves its store, every 100 ms. So two stories leave the same bits on node A:

1. A deletion is confirmed, and the power fails at once.
2. A is cut off with the deletion in its log. The others elect a leader and drop it, the user is told that it failed, and the stream takes rounds for hours.

Applying the whole log is right in the first, and destroys acknowledged rounds in the second, when a node that has them returns. It would also vouch for revisions that the others may have given to new streams, which would then pass for deleted.

| What answers | The entries past the known commit |
|---|---|
| A quorum of intact disks | Those of the furthest log all count. Raft could elect that member, and the second story can't have happened. |
| A log that goes further | They do nothing. That log has them, or has overwritten them. |
| Otherwise | They change users, certificates and jobs, as an unconfirmed request may. Their revisions stay a gap. They delete nothing, and `recover` names each stream or job that stays. Journals bring back the streams that they made or moved. |

An old or suspect disk doesn't count towards that quorum, since it may have voted in the second story. The quorum that was started for reading did count it.

`recover_forgets_no_change_that_one_disk_has` failed before, and `LastChangesTest` has the three rows.

## An extended job's runs of splitting

Of two histories of a job's run, `recover` keeps the one that has counted more. A running point's count of splitting includes the earlier runs', so those must be taken off.
The node took off all that the earlier result had, shots too. After a million shots, a run's splitting then counted for nothing, and any cancelled end beat it.
Now the node works out from the plan where each point began. The lead could have said so, but an earlier release's lead doesn't. `recover_keeps_an_extended_jobs_runs_of_splitting` shows it.
