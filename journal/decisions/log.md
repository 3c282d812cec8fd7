# The round log

**Roofline.** The night writes 87 MB/s to each replica. One disk syncs 1.0 GB/s in frames of 256 KiB, so bytes are no bound. The cost is by the
frame: a direct write and sync of 112 KiB takes 47 µs of CPU, and 175 µs in all. [log-traffic.md](../measurements/log-traffic.md) has the bytes beside their floor.

## The problem

Rounds must be on a majority before they are acknowledged, at 100 to 300 MB/s a node, and no one machine's pause may
stall a stream. The design study had ruled out etcd, libraft and JetStream (under 200 MB/s, and 1 to 5 s stalls when
the leader paused), so the client writes to the replicas itself. What remained was everything that the study's
quorum writer lacked: fencing, repair, forgetful disks, moves and reclaiming space. docs/internals/log.md has the result.

## Decisions

**Epochs come from the replicas, not from etcd.** The design suggested etcd. But recovery has to visit a majority of
replicas anyway, and etcd may be electing or adding a learner at just the moment of a failure. A node that acts for
a silent writer keeps the writer's generation, which is how a live writer tells "reopen" from "stop for good".

**No holes in a replica's log.** We considered letting a laggard jump to the commit point and vote at once, as
BookKeeper's ensembles allow. On paper it lost data with one failure: a replica with an old epoch's tail can't
verify it against a later mark, and dropping it takes a committed entry off its majority. Verifying backwards would
have worked, with much more code. Without holes a laggard must catch up before it helps, which is short because
confirmed rounds are trimmed. To stop it chasing the writer for ever, the writer keeps 500 ms of committed entries.

**One way to grow a log.** Appends, repairs and rejoining all go through `extend`. Any replica may copy a better
`(accepted epoch, length)` from a peer at any time, since that only spreads a value that a writer proposed.

**Incarnations.** Catching up from the peers isn't enough after a wipe. The node's earlier acknowledgement may still
be counted by the writer, for an entry that no peer had yet when it caught up. So rejoining raises a number at the
peers, and replies carry those numbers (the crash vectors of diskless recovery protocols). Waiting out the old votes
would have been a lease. Spin finds the loss without it in 110,000 states.

**Stamps.** "Resume once a majority is back" and "never trust an old disk" conflict: a laggard plus an old copy looks
just like two nodes after a power loss. Peers therefore remember how many frames each other had synced. That
narrows the undetectable case to a copy under 100 ms old together with a majority of faults. It can't be closed,
since the only other witnesses of an acknowledgement are the nodes that are down.

**A majority of lost disks stops the stream.** Going on from the survivor would heal without an operator, but could
silently drop acknowledged rounds and count a shot twice.

**Joint placements for moves.** Swapping one replica at a time, with the newcomer treated as wiped, was proposed. Old
and new majorities then needn't meet ({A,C} and {B,D}). A joint phase costs little here, because the handover is
just a recovery under the joint quorum, and a `Commit` under that placement proves that one happened.

**All replicas get every batch.** Writing first to a majority plus one wasn't built. It saves a fifth of the client's
bytes at five replicas and nothing at three, and the fifth copy would cross the network anyway as a repair.

**Oldest segment first.** Freeing the emptiest segment would copy less, but needs tombstones that outlive the records
they cancel. Oldest first, started when the journal is twice the live bytes, copies each live byte about once a lap.

**A slow start after a refusal.** The first writer retried with one batch, but once that was taken it sent its whole
8 MB window again, to be refused again. Forty hog streams saturated every node's thread that way. The simulator
couldn't show it, since its messages are free. Now the allowance starts at one batch and grows by what is taken.

## The disk

Write and sync of 256 KB frames, 64 MB in all, two runs, on ext4 on a busy virtual disk:

| How | MB/s | CPU s/GB | Median ms |
|---|---|---|---|
| buffered | 281, 309 | 1.2, 1.6 | 0.73, 0.87 |
| direct | 445, 448 | 0.59, 0.63 | 0.53 |
| direct, into reserved space | 551, 605 | 0.32, 0.44 | 0.38, 0.43 |
| direct, into a reused file | 779, 844 | 0.23, 0.28 | 0.28, 0.30 |

We first stopped at reserved space, since reused files hold stale frames. That was a wrong guess about what
mattered. Under `night.toml --scale 0.25`, each unlink took 18 to 76 ms (the file system discards freed blocks) and
held up all three nodes' journals. With reuse, the 99th percentile of a write fell from 4.9 to 1.4 ms and that of a
sync from 6.4 to 1.6 ms (one run each, on a loaded machine). Seeding checksums with a random segment number makes
stale bytes harmless, including a payload shaped like a frame.

We expected pacing the syncs to save CPU. It didn't. `night.toml --scale 0.5`, 8 s, a quiet 32-core EPYC, three runs:

| Least interval | Servers' CPU s | Median lag ms | p99 lag ms |
|---|---|---|---|
| none | 102, 99, 98 | 8.3, 7.8, 8.0 | 23, 28, 24 |
| 1 ms | 100, 96, 104 | 8.5, 8.1, 8.6 | 31, 25, 29 |
| 2 ms | 95, 95, 107 | 9.5, 9.5, 11.1 | 30, 28, 48 |

We kept 1 ms, at 0.4 ms of lag, because it bounds what a light load can cost the disk: an unpaced journal synced
4,000 times a second for a single stream, 4 KB each time.

On that machine, before reuse, `log_perf` saved 133,000 to 163,000 batches/s of 2.5 KB, at 3.9 to 6 µs of CPU each,
and 625 to 806 MiB/s in 16 KB batches, at 0.6 to 0.8 CPU s/GB, the writers included. The profile is flat: copying 7%,
allocation 18%, hashing 6%. At a quarter of the night a node's journal took 6.2 bits a defect, padding included.

With half of those streams' consumers stalled, on a machine with three times more load than cores, a wiped node
was whole again in 7.8 s with a 515 MB journal, and the next in 11.2 s with 696 MB. No correction was wrong or missing.

## What the simulator found

The first 96 seeds broke no safety promise, and none has since. All that it found were stalls, from nodes being too
sure that they had lost data:

1. A stream moved onto a node that was down, and the node took it for one that it had forgotten. The rule had
   compared catalog revisions. Now the journal records a state for every stream when it first reads the catalog, so
   a stream without one is known to be new.
2. A peer kept a stamp from before the two nodes stopped sharing streams, and later made a whole disk look old.
3. A writer remembered an incarnation from an earlier placement, and ignored that replica for ever.
4. Two new nodes in one move each waited for the other to vote. Newcomers now rejoin from the old list alone.

One early failure was the fault model's: it wiped a node while another had not yet caught up from its first, empty
disk. That is two lost disks of three. `up` now waits until each node has read the catalog.

Planting "trust an old disk" showed the simulator to be too kind: it took 666 seeds, because repair closes the
dangerous window within a second. A fault that sets the classic trap (let a minority lag, then crash the rest and
bring one back) cut that to 8.

We also tried 15 mutants of the real code against 600 seeds and the stories. The seeds caught 10 and the
stories 3 more. Two survived both (the longest log wins; a move ends before the cursor has moved) and got stories of
their own. One mutant hung instead of failing, which exposed a loop that the real code could reach too: a recovery coordinator
resending to its own replica without ever yielding.

## Left undone

- A journal that has itself filled its disk can't free a segment, since that takes one more write.
- A start reads the whole journal before the node serves.
- A frame that is lost with its trailer costs the node its vote on every stream, since it might have held any stream's promise
  ([sick-disks.md](sick-disks.md)).

## A stream that stalled for a whole pause

The fault check saw lags of 1.4 to 1.85 s when a node lost power during another's drain. On five local nodes with `replicas = 3` and half
the night, we stopped one node for 7 s, 0.05 to 0.3 s into a drain. The longest lag, by run:

| Code | Seconds |
|---|---|
| Before | 0.05 to 0.08 in four, 0.79 to 0.81 in five, and **7.0 and 7.1** |
| A model's fetch leaves a node that is silent for 0.5 s, and asks it last afterwards | 0.05 to 0.92 in 15, and 1.2 |
| A repair also stops waiting for a source that is no longer lively | 0.05 to 0.78 in 12 |

**Wrong guess:** that a move could end before its new replica had rejoined, which would leave two voters of three. A newcomer votes at
once. `status` during a stall showed no move under way, and two streams whose acknowledgements had stopped, each with the stopped node among
its replicas. A replica holds back a stream's messages until it has the model. The search asked a short question first, so that a paused
node would cost little, but then allowed the transfer 15 s. The 0.8 s was the repair's own timeout.

On separate machines the long stall is gone too, but a power loss during a drain still costs 1.2 to 1.6 s ([fault-check.md](../measurements/fault-check.md)). The
cause is [below](#a-move-that-outran-its-models).

Acknowledging without the model would remove the wait, but a majority could then hold rounds that nobody can decode.

## A stall after a cut had ended

After a cut of just over 3 s, five of eight tries waited 3.4 s more. TCP retries after 0.2, 0.6, 1.4, 3.0 and 6.2 s, each way on its own
clock. We infer that one way got through at 3.0 s, so the link heard its node and never hung up. Demanding the answer to a ping would drop
healthy links with long queues. `TCP_USER_TIMEOUT` tells the two apart: at 1.5 s, all eight tries resumed 0.5 to 0.9 s after the mend.
The three lucky ones had taken 0.4 s or less, so the best case is a little worse.

## A move that outran its models

Power loss during a drain still cost over 1 s. We traced it with temporary timestamps on five 8-core virtual machines and a client
(AMD EPYC, TLS, `replicas = 3`, half the night), with a new cluster for each try. The first three tries cost 0.18 to 0.45 s: in two the
power went before any move began, and in the one we read, a newcomer lacked only three models. The stall came once one node had been
drained and added again, so that it had none.

In one such try the newcomer needed 53 models, 270 MB, and had the last after 2.9 s. Its four threads spent 5.9 s fetching, 0.7 s checking,
1.6 s saving and 2.5 s preparing. Yet all but 21 of the moves had ended by 0.41 s, on the votes of the two replicas that stayed.
When one of those failed, each stream waited for its model's turn in the queue: the newcomer held back messages for up to 2.65 s.

**Wrong guesses.** We had blamed fetches from the dead node. There were three, 1.5 s of those threads' 10.6 s, and without any fault
the queue still takes 2.5 s. Nor was it etcd: losing its founder, and so its leader, cost no more than losing another node.

| Option | Verdict |
|---|---|
| Never ask the dead node | It saves 0.4 s of 2.9, by the trace. |
| More threads | Not tried. 270 MB take about 1 s at these links' speed, and more models take longer. |
| Fetch first for the streams that are stuck | Not tried. Any one replica shares about two thirds of the newcomer's streams. |
| Acknowledge without the model | Unsafe, as above. |
| A "preparing" list in the catalog | A new stored field, and one more write for each move. |
| **Replicas put off the move until the newcomer has the model** | Chosen. To the log it is a late reading of the catalog, and gossip already carries placements, so no format changes. |

| The sweep's longest lag, s | Before | After |
|---|---|---|
| Power loss on an old replica, up to about 1 s into the drain | 2.84, 2.59, 2.69, 1.67, 1.76 | 0.50, 0.66, 0.44, 0.36, 0.46, 0.34, 0.16, 0.41 |
| Streams over 1 s in those | 42, 43, 28, 12, 17 | none |
| Power loss on the newcomer; an old replica paused | not run | 0.16; 0.23 |
| The drain alone | 0.38 | 0.15, 0.13 |

Nothing was wrong, missing or refused. The moves now take 2.1 to 3.0 s, as long as the models do. In the worst try, repairs waited 0.4 s
for the dead node to stop counting as lively, which is probably what remains.

## Openings that took 2 s

On the same machines, without load, we opened ten times a second each of: a producer with a new model, its consumer, and a producer
and a consumer in new clients. The trace showed three separate waits of 2 s, and one mistake that doubled the first.

| Cause | Change |
|---|---|
| A node cut off from the others still answers the client's pings, and holds a question while it waits for etcd. | Another is asked after 0.2 s, and then after as long as the call has taken. |
| The second question could go to the same node, as the list of usable ones grew. That made 4 s. | A node that owes an answer is passed over. |
| A consumer waited for its first replica to have the model, but that one was cut off and didn't know the stream. | The node declines after 0.2 s. |
| The only node with a new model lost power, and the producer waited before uploading it again. | It waits as for a question. |

| Longest of about 280 openings, s, by try | Before | After |
|---|---|---|
| An etcd follower cut off from the other nodes | 4.16, 4.17 | 0.36, 0.36 |
| Its leader cut off from them | 4.16, 4.16 | 0.75, 0.69 |
| Its leader cut off from the client too | 0.99, 0.98 | 0.83, 0.65 |
| A follower paused | 0.65, 0.60 | 0.60, 0.63 |
| The leader paused | 1.00, 1.06 | 0.58, 0.72 |
| The leader without power | 2.81, 1.00 | 0.58, 0.75 |

**Wrong guess:** that an election made up the 2 s. Reads waited under 1 s for one, and that is now most of what is left. The
0.6 s beside a paused follower is one fetch of a model that began before the node had been silent for 0.4 s. The search now takes that
from the standing links, which ping after 0.2 s of quiet instead of 0.5. The log's heartbeats wouldn't do: a waiting newcomer may share no
stream with anyone.

A client also leaves a silent transfer after 0.5 s at first, instead of 3 s. No try met the 3 s. With 250 ms added to the client's round
trip, the first handshake no longer fits, and 20 openings with new models took 2.6 s each, against 1.8 to 3.9 s. Other openings there
were unchanged, as was opening the night's 400 streams: 3.6 to 4.4 s, against 3.9 to 4.2.

Asking sooner widens an old gap. A node may carry out an `Open` up to 4 s late, or later if it was paused, and so make an empty stream
again after its deletion. No round is affected.

That proved common beside a fault: the seventh check saw 29 of 3,340 streams return. We made deleting wait for the client's own unanswered
openings, and the eighth saw none of 2,785 return that way. **But 20 of 1,761 still did when another client deleted.** We had assumed that
the opener did most of the deleting, without asking; it did 2 of the 29. The cure is in the catalog (`control-plane.md`).

## Votes without the model

Requests from clients wait at a replica until it has the model, but a recovery coordinator's didn't. So a recovery coordinator could end a move with the model on a
minority of the new replicas, and a wiped node showed as `serving` once it had its rounds. An operator who then wiped the next could, in
principle, have lost a model. We saw the first once, after the 30 s limit above, and lost nothing.

Ignoring all of a recovery coordinator's requests would block a drain for ever on a stream whose only copy of the model died before any round came. So a
replica without the model ignores only appends that vouch for entries, and counts as catching up only if it holds some.

Found by reading: threads that waited to upload one model each tried a dead node in turn. They now share a failure, as they did a success.

## The writer's rare cases

| Case | What happens |
|---|---|
| 64 KiB more are unacknowledged than it has committed in about 0.5 s, or 8 MiB | The writer holds back further batches, since a takeover must copy that tail. What it has committed counts for more with the shortest round trip and the wait for the disk, up to threefold. At 32 MiB it takes no more. |
| A replica has no room | It says so with its last acknowledgement, and gets no new batches. When it has room again, it tells the writer, and keeps that room for one batch. The producer is told only if no majority can take them. Committed batches, recovered batches and seals are never refused, though a full replica may fetch the batches from its peers. |
| A replica refuses batches that were on their way | The writer offers the same bytes again when there is room. It has one batch in flight, and one more for every 12 taken. |
| A commit overtakes its entries | The replica applies it when they come. |
| The writer is silent with a tail uncommitted | A replica asks the others. If a majority has just said that it hears nothing, and none has said otherwise, it acts as *recovery coordinator* and runs steps 1 to 4. A live writer then reopens by itself. A replica that has just seen a voter's commit beyond its own, as on a full disk, leaves this to the others. A coordinator gets 5 s, and twice as long after one that ran out of time, up to 80 s. |
| The writer's messages wait behind its client's other streams | Its signs of life come with a `Commit`, which passes rounds. With a tail, it also isn't silent for up to 10 s while its connection delivers. If it is fenced all the same, or must go back, the client drops its queued appends. |
| A temporary stream's clients are silent | A replica that has heard none for 10 s asks the others. It deletes the stream if a majority has just said the same, and none has said otherwise. Such a stream's writer sends heartbeats between shots too. |
| The writer is silent in mid-shot for `seal_after_s` | A coordinator seals the shot, on a majority's fresh word, after 2 s at the soonest, and only if the log hasn't grown. A live writer sends heartbeats. The time in which a node turns clients away is no silence. A writer that returns is told that it was interrupted. |
| An opener dies, and leaves a promise on a minority | It first asked a quorum with generation 0, and bid in a new generation only once a quorum had promised the one before. So a later producer opens in that generation or above, and outbids it. A coordinator that finds such a promise writes in the owner's name. |
| An epoch is over 1,024 steps ahead | The replica ignores it and asks its peers, so that no request can use up the epochs. |
