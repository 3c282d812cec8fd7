# A return that nobody feels, and a death that only its own streams feel

## The problem

On five separate machines, two nodes came back after 35 and 60 s, and 392 of 400 streams each had 0.8 s of late rounds ([five machines](../measurements/five-machines.md)).
That report shows when, but not why. The lateness began 0.9 s after the first node served and lasted 1.9 s. It hit nearly all streams alike, and the survivors' probes missed once.
By their gain, routes move about a fifth of the streams in the first 0.6 s, so the cause had to be something that all streams share.

**The budget.** The night is 85 MB/s for each replica. Three survivors each send 57 MB/s of appends, and 113 once they feed five replicas again. That step can't be avoided. A returning
node also lacks what is unreleased, 1 to 2 s of rounds, or about 130 MB. Nothing is in a hurry for it, but with three machines left every round waits for each survivor's link and loop.
`Repair` kept up to 12 MB in flight for each returning node, and slowed down only when an answer took 200 ms.

## The trace

In the cluster's simulator: a job of 30 streams with a thirtieth of the night's bytes and pieces, machines 3 ms apart, and links that are 80% full after the return.
Bytes sent and the queue on each link were sampled each millisecond. With unlimited links the return cost nothing, and one survivor's output jumped from 2.4 to 9.4 MB/s.
Six seeds for each row, and each row adds one change. `sim/returns.test.cc` keeps the story.

| Change | Longest queue on a survivor's link, ms | Worst lag, ms | Caught up after, s |
|---|---|---|---|
| Before the return, with three machines | 2 to 5 | 54 to 68 | |
| None | 63 to 149 | 142 to 206 | 0.8 to 1.2 |
| A window for each peer that follows the delay, and a stream keeps its place until it is level | 17 to 30 | 64 to 80 | 1.0 to 1.4 |
| Rejoining replicas choose among equal peers by hash | 16 to 33 | 68 to 88 | 0.6 to 1.0 |
| A replica answers its writer only once it is level | 9 to 16 | 63 to 75 | 0.8 to 1.0 |
| The usual answer is a median, not the least (below) | 11 to 19 | 59 to 75 | 0.6 to 1.2 |

The steady state after the return has 6 ms. The simulator's disks take up to 30 ms, so with three machines its lag passes 50 ms without any return. The last two rows have
other changes of the same day in them, and the last has early corrections, so compare their queues and not their lags.

1. **Copies filled a link,** and mostly one: of equal logs, every replica chose the lowest id. Spreading them shortens the catching up, and doesn't shorten the queue.
2. **Writers then resent in step.** Those of a node that died all timed out together, so they probe together, every 200 ms. A replica that had copied its log went stale until the next
   probe, and each writer then sent up to 0.5 s of rounds at once, past any pace.

**Failed twice: holding the probe.** Answering the last ignored probe on winning the vote gained nothing (13 to 34 ms). Nor did copying again first if a voter's first probe was ahead of it. A trace of each
append showed why: a connection's first probes arrive together, the oldest first, and that one was always behind the replica. Only the latest counts now, and it is judged at the next tick.
A writer that has committed nothing between two probes is answered at once, since it may need this replica.

**Wrong guess: that the quickest answer is the one without a queue.** With 30 ms of jitter each way, every trip seemed to have queued, the window stayed at its least, and the nodes hadn't caught up
after 8 s, where the old code took 1.2. With the median of three trips of the least pieces, and a fourfold allowance after a period in which a stream lost ground, it takes 3.6 s. With 10 ms of jitter it fell from 1.4 to 0.8 s.

| Not built | Why |
|---|---|
| A fixed rate for copies | It needs the link's speed, and a stream that is faster never catches up. |
| Feed the replica at once, and let the release pass its gap, so that nothing is copied | It is the floor, but logs would have gaps, and an unread stream needs the paced copy anyway. |
| Take any slow answer at the least window as the new usual | On paper, two returning nodes then outbid each other without end. |

## A rack of 25 machines

Five nodes with 625 streams each came back together. In the next second each survivor sent about 44 MB of copies, and most of their loops spent 60 to 260 ms in turns of over 20 ms, where they had spent 0 to 50. Six were shunned within 6 s.
So the pace had held nothing back. On local nodes with few bytes to copy, a return's questions alone take a survivor's loop about 25 ms, in two bursts.

The pace takes its usual answer from its first three trips, which wait behind those questions, and kept it for 2 s. Its periods now start at 250 ms, and double. That cause is inferred: a unit test shows it, and no trace of those machines does.
In the next run, which had many other changes and other hosts, 0.6% of the rounds in the return's 20 s were late, against 3.2%. One survivor's loop still spent 220 ms of the first second in long turns.

## Questions in turns

In two runs at the whole load, nine of ten cells had late rounds within half a second of their node's return, up to 24%. One turn ran for 81 ms. At half the load, two of ten had any.
A full machine's loop needs half a core and can get little more, so it probably takes several times as long to work off a burst as the burst took. Profiles of local nodes showed two.

| Burst | Cure | In the log's simulator, before | After |
|---|---|---|---|
| The node asks about all its streams, twice, and each answer has a cursor | 48 streams every 150 ms, within 2 s | 600 of 600 rejoin in one 100 ms | At most 100 |
| Calm streams gossip every 8 s, and after a return every second. So all were overdue at once. | Each waits for its own phase | 499 messages in the worst 100 ms, for 100 streams | 122 |

Turns leave a stream a voter short for longer. So a replica waits only if its disk seems whole, and the others would have a majority after one more failure. Three replicas never wait.

On five local nodes with 610 or 625 streams, a survivor's loop ran for 22, 25 and 26 ms of its busiest 100 before, and 22, 23 and 21 with turns, where 13 to 18 were usual. One run with both had 22. That is near the noise.
**The gain in lag hasn't been measured by itself.** The survivors' step from 140 to 190 MB/s remains, for the 8 to 14 s until the returned machine has taken its streams.

## A paused peer

Fetches from a paused peer filled all 12 places for the 400 ms in which it still seemed lively. Each peer now has four places of its own, and a voter turns to another once a peer has been silent
for 30 ms and four of its answers. A replica that is 1.5 s behind on 80 streams, while one of four peers is paused, is level in 120 ms, and was in 440 (`repair.test.cc`).

## Routes

A replica that has only copied a stream looks level for a moment, and its node is idle, so streams moved to it and then waited for rounds. A replica now gets a stream for balance only a second after
it last said that it was behind. A unit test shows the move. Its gain in lag wasn't measured by itself.

## After a death

In the next run on five machines, two power losses at first made 3 and 19 streams late, so the routes left the dead decoder in time. But from 0.35 s later, when its generator's streams were taken over, 380 were late for 0.6 s.
Making and acknowledging rounds were too rarely late to explain that, which left the units. A resumed stream goes back to its cursor, and may put 20 ms for each unit into the prompt queue.
Only a user's sum is bounded there, and there are 60 users.

The simulator, with half-busy units, 37 users and a quarter of the streams resuming, shows the same 0.6 s. A stream now reads ahead in its first 2 s only while under 3 ms wait for each unit.

| Three seeds | The other streams' worst lag, ms | The resumed streams catch up in |
|---|---|---|
| Calm | 29 to 33 | |
| Before | 251 to 278 | 0.6 s |
| Now | 68 to 74, and up to 92 with another phase. After the first 0.2 s, at most 45. | 0.6 s |

What is left in the first 0.2 s wasn't traced. A new stream's first guess of its costs, which is far too low on simulated units, may be the cause. The limit ends after 2 s because a user who
floods the pool keeps the queue long for good, and a colleague's new stream would never catch up.

## The first seconds of a run

**Wrong guess: that they are late from cold models, units or pages.** The share of late rounds in the two runs on five machines:

| Seconds | 0 to 1 | 1 to 3 | 3 to 6 | 6 to 12 or 14 | 12 to 19 | After 19 |
|---|---|---|---|---|---|---|
| The calm run | 16.7% | 15.5% | 6.4% | 10.8% | 7.3% | 0.2% |
| The next, on the same nodes | 4.3% | 1.3% | 2.0% | 0.0% | | |

In the calm run one machine's host took 35 to 50% of its time, from 12 s before the start until about 20 s after, and its probe missed 23 times in the first 4 s. Distance 51 was no later than distance 15,
though cold memory would cost it most. So most of it was a slow machine. The second run's first 3 s used 0.02% of 300 s, where 1% is allowed. Nothing was changed.

## Not shown

One run on five machines (bf65cb7) had the paced copies, the held probes and the change to routes, but neither the median nor the limit on reading ahead. **Its return was felt:** about 340 streams
were late for 0.3 s in each of two seconds. That began at 136.4 s, and the first node served only at 136.9 s, by its own clock. In those five seconds the host of one of the three survivors took 27% of its time, up from 6 and 13%.
So copies can't have started it, but the run doesn't show that they added nothing. The limit on reading ahead hasn't run on separate machines.

Five real nodes on three crowded cores gave right answers through a return, before and after, but were too short of CPU to time. There they were still copying after 8 s, with either code.

## The pace of comparing and copying

If the link between two nodes is cut, either way, their messages go through a third that reaches both: heartbeats at once, and the rest after a second,
since a link that is only full stalls too. A peer counts as heard while a long message of its is arriving.

While a stream's batches come at their usual pace, its replicas compare their states every 8 s, or every second if one misses the producer or the consumer.
Once the batches stop, they do so until they agree. They copy what they lack, four streams at a time from each peer. A voter passes over a peer that falls silent.
A piece has 16 KB to 1 MB, and shrinks while answers queue for 4 ms, so copies take only the room that live rounds leave. If a stream can't catch up so, they may queue for up to 200 ms.
A replica that has rejoined answers its writer once it is level. A replica takes a peer's cursor or release only with the rounds before it. With a full disk it frees what the peer has released, and takes no position.
A cursor's state goes only to a replica that lacks it,
and hasn't heard its consumer for 2 s. A replica that is copying what voters have named asks them again only every 10 s.
On a busy connection, a message that is sent on a timer is left out while its like waits, so repeats come no faster than the link takes them.
Copying stops when the disk has 128 MiB free, and the node then shows as `failing`. A stream at rest costs no messages, timers or writes.
