# A disk that may have gone back votes nowhere until it is confirmed

## The problem

Release 0.4.0 knew a copy of a node's files by their times, and an old disk by what its peers remembered. Two holes were left.

- A whole disk that is rolled back keeps its times. If the one running peer was away since the snapshot, nothing showed it. On three real nodes, 10 of 20 acknowledged shots were lost.
  [The earlier entry](../bugs/recovery/bug-old_disks_resume_unnoticed.md#a-whole-disk-that-is-rolled-back) proved that no fix exists, but assumed that a machine remembers nothing outside its disk. That is true only across a reboot.
- The log refused a copy, but etcd resumed from it. The catalog then forked, and the newest node came back as `failing`, though only one disk of three was old.

## The rule

A disk is *suspect* if its files are copies, or if its machine saw the journal get further. Its replicas and its etcd member then vote only once one of these has happened:

1. Enough others are at work without it, and it has caught up from them.
2. All the others have answered, and none has lost its own data.
3. An operator has run `recover`.

`resume = "all"` treats every disk so after every restart. It leaves out "none has lost its own data": the disk that was rolled back is exposed as old, and would otherwise keep the intact majority waiting for an operator.
That is safe while the bad disks are a minority, since each acknowledged write then has an intact holder among all who answer.

The journal saves the suspicion twice. `copied` ends when the catalog has been read, and `is_suspect` only when the node's etcd has its place again. With one flag, a power loss between those moments would have cleared a disk that etcd never checked.

## The witness

After each sync, the node writes the segment and number of the frame before it to `/dev/shm/seamgrid-witness-UID/`. A start that doesn't find that frame is suspect.
It isn't *old*, which would be stronger: a whole cluster that is put back from a cold backup must start without `recover`.

| Choice | Why |
|---|---|
| `/dev/shm` alone, and not `$RUNTIME_DIRECTORY` | It is there for `up`, a bare node, any user and a Slurm job, and the systemd unit needs no change. A job may also inherit another service's variable. |
| A segment and a frame's number, and not the frame's header as in the prototype | Damage to a header that its trailer repairs would have passed for a rollback. It also puts the rule in `Journal`, which the simulator runs. |
| The frame before the last | Nobody is told of the last, and damage to it must cost no wait. |
| Known by the directory's real path | By the cluster's identity and the node's id, a drill on the same machine would make the live node suspect. |
| The 1,000 latest are kept for each user, 4 MB at most | Removing those whose directory has gone would remove one in the middle of its rollback. |
| Made again within a second if it is removed | systemd empties a user's shared memory at logout. |

**A wrong guess.** That the witness's segment can't have been freed. It can, if the node is killed between the sync that frees it and the next note. So a journal that starts just after the witness's frame counts as having reached it.

**Cost.** One `pwrite` for each frame, while the next is being written. In a loop of 2,000 synced blocks, three times on a busy machine, its median was 2.3 to 3.3 µs, beside 260 to 510 µs for the block. An acknowledgement waits for two blocks. The difference wasn't measured end to end.

## Why `resume = "all"` is off

A power loss that leaves one machine dead would need an operator, and so would the restart of one node of three while another is down. A sweep must finish while any minority fails.
Waiting for all only after a reboot would give up the same, for just the fault that power losses are. So neither a fix nor a refusal is possible by default.

## What remains

Each needs a round's other holders to be silent or old too, so the faults make a majority.

| Case | With `resume = "all"` | Proof |
|---|---|---|
| A rollback after which the witness is gone: a reboot, a new container or allocation, another path or user, or a logout while the node was stopped | Cured | [The two stories](../bugs/recovery/bug-old_disks_resume_unnoticed.md#a-whole-disk-that-is-rolled-back). In a power loss the witness is gone too, so the nodes again see the same bits in both. |
| Every holder of a round goes back, as a lone node does. That is a majority of the replicas that the old disks know, however far the cluster has grown since. | Remains | All who answer have what they would have had if the cluster had stopped at the snapshot. That must start again. |
| A snapshot that includes memory is resumed | Remains | The node doesn't restart. It and its laggard peer see just what they would if it had been paused and the third node had died, and then the stream must go on. |
| `recover --yes` while the other holder is away | Remains | It is the order to go on without that node. It names the streams. |
| The snapshot includes a cluster file without the key | Remains | The node runs as by default. |

## A snapshot from the last second

The witness and the stamps follow the journal, and etcd's own writes reach neither. So a snapshot from the last second before a stop may lack a change of the catalog, though no peer remembers a later stamp.
If the nodes that resume first all lack the change, it is lost.

**A wrong guess.** That waiting for all nodes cured this for a disk that `restore` has marked. On three real nodes, a confirmed `user limit` was lost at the second try, and nothing said so.
The old disk had waited 11 s beside a laggard. So when the other holder came, the 10 s after which every member resumes were over, and those two made a quorum first.

| Seeds of 100 that lose a change, with snapshots 0.1 to 0.9 s old | Suspect disks | `resume = "all"`, after a reboot |
|---|---|---|
| At first | 43 | 49 |
| The 10 s count from when all have answered | 10 | 8 |
| Also, intact disks resume before suspect ones, whatever their revisions | 0 | 8 |

Revisions alone can't choose, since a node saves its copy of the catalog up to 2 s late. But a quorum of intact disks has every write.
That left the disk that nothing marks. By default it is a rollback across a reboot like any other, as [above](#what-remains).

### Comparing the Raft logs

Under `resume = "all"`, each node reports where its member's log ends. Some intact disk has every committed entry, so by Raft's own argument the furthest log has them too.
**Fewer than a quorum of the shorter logs may run.** The first leader then needs the vote of a furthest member, which gives it to no shorter log. No timer overrides that.

| Option | Verdict |
|---|---|
| Start every member before any election | Two shorter logs of three can still elect one of themselves. |
| Ask etcd for its log's end | It answers nothing until it has a quorum. |
| Compare the commit indices on disk | etcd saves them late, after the client has its answer. |
| Only order the starts by the logs | After 10 s all members start, so a furthest one that is slow is outvoted. The script on real nodes holds it up in that way. |
| **Read the log's end from etcd's files, and keep the invariant** | Chosen. The reader checks each record's checksum, or a torn entry would count. |

With the key and snapshots 0.1 to 0.9 s old, 88 of 1,000 seeds lose a change without the comparison, and none with it. On real nodes,
`a_last_second_snapshot_loses_no_change_if_all_must_resume` lost a revocation before, and passes now.

**Learners.** At first the rule didn't know who the voters are. If the power failed while a node was a learner, that one could take a place which the quorum needed, and the others waited for `recover`.
Now a node marks its data when it joins, and removes the mark just before it asks for its promotion. Nobody else asks, so a marked member surely has no vote: it doesn't resume, and its log isn't compared.
Reading the voters from the furthest log would have taken more code, and leaves the same gap: the milliseconds between the request and its commit, in which the learner has caught up. The wait then names `recover`.
A furthest member whose etcd ends as it starts is passed over, as a second bad disk.

## `recover` under `resume = "all"`

The key sends an ordinary power loss with one dead machine through `recover`, which rebuilds the catalog from the nodes' saved copies. Those are up to 2 s behind etcd.
So a job that was submitted just before the power failed was gone, in one of five tries, though every disk was intact. A revocation went the same way, and deleted streams came back empty. By default, etcd would have resumed with all of it.

| Option | Verdict |
|---|---|
| Save the copy at once after such changes | It only narrows the window, and each save writes the whole catalog. |
| Read etcd's store without a quorum | It lags behind etcd's log, and only a quorum knows what is committed. |
| Let etcd resume, and skip the rebuild | If a disk did go back, the absent node would return to a fork that nothing marks. |
| Let etcd resume with a majority, and then rebuild | The first choice, with two holes. If `recover` was interrupted in between, two of three nodes served and took changes, with no rebuild to mark the fork. And suspect disks couldn't be let in, so beside one and a dead machine the last 2 s were still lost. |
| Start one member alone with `--force-new-cluster` | Not tried. It drops the entries past the saved commit index, and a member saves that only with its next write. |
| Stand every node down, and then start a quorum only to read it | The second choice. With one wiped and one dead node of three there is no quorum to start, and a revocation that the intact disk had in its log was lost. |
| **Stand every node down, and let each replay its own etcd's files** | Chosen. See [the last changes](last-changes.md). |

`recover_forgets_no_change_if_all_must_resume`, `recover_forgets_no_change_beside_a_suspect_disk` and `an_interrupted_recover_leaves_all_to_resume` are the tests. The last two failed with the first choice.

**What no recovery can keep.** Let a change be confirmed by nodes A and B, while C lags. A then dies, and B's disk goes back. B and C now have the same bits as if the change had never been asked for.
So `recover` says, before it acts, that changes which only silent nodes or lost disks had are lost.

## `recover` looks again

`recover --yes` judged the nodes once. One that began to answer later was left out of its wait, so `recover` either timed out beside a fork, or said that the cluster served without that node's streams.
Now it examines the nodes again, as if it had been run twice, once for each node that appears. After a rebuild it first lets the others take the new catalog, or it would rebuild that too.
A longer wait at the start would only have moved the race.

## Tests

Both simulators roll a minority's disks back to when no running peer could tell.

| Simulator | Without a guard | Suspect disks | `resume = "all"` |
|---|---|---|---|
| The log's, `Simulation/UnseenRollbacks` | Seed 5 loses rounds | 0 of 300 seeds fail | 0 of 300 |
| The catalog's, `CatalogSimulation/UnseenRollbacks` | 300 of 300 fail | 0 of 300 | 0 of 300 |

Those snapshots are at least 2 s old. `ASuspectDiskFromTheLastSecondLosesNoChange` has younger ones.
On real nodes: `a_rolled_back_disk_loses_no_round`, `a_rolled_back_machine_loses_no_round_if_all_must_resume` and `recover_ends_though_a_node_starts_meanwhile`.
Tests that need two histories now roll the disks back and then remove the witnesses, as a reboot would.

**Not explained.** While etcd still resumed from copies, `recover` looked again in 41 runs of such a fork, and ended in 40. In the other, two nodes stayed `catching_up`, and it timed out.
Both sides had probably used one Raft term. A fork now takes a rollback across a reboot.
