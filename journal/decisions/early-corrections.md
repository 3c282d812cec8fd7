# Early corrections, and fewer messages

## The problem

On [five separate machines](../measurements/five-machines.md), lag was 1.5 to 1.8 times the acknowledgement's delay, at the median and at the p99, while cores were idle.
A correction crossed the network four times: the append, its answer, the commit and the correction. Decoding already overlapped the sync, so the finished correction
sat in the node, waiting for news that the client had first.

## The roofline

No correction may be delivered before a majority has synced its rounds, and the client can't know that sooner than its acknowledgement. With a trip of *t*:

| | Lag |
|---|---|
| Before | 2*t* + max(sync + 2*t*, decoding) |
| The floor, and now | 2*t* + max(sync, decoding) |

A batch on five replicas needs 11 messages: five appends, five answers and a correction. It takes 17.7 in the simulator, of which five are commits.

## The design

The node sends a correction at once, with the mark after the last entry that it depends on. The client holds it until its own writer has seen that very mark on a majority.
[The protocol](../../docs/internals/protocol.md#early-corrections) has the rules. A prototype had shown the gain. These parts of it were changed, for reasons found by reading and not by timing:

| Question | The prototype | Chosen | Why |
|---|---|---|---|
| Who gets them? | A consumer that had a producer when it subscribed, and none for 1 s after a miss | The node sends early only the entries that came on the subscriber's connection | Either end may open first. A writer that has gone sends no appends, so early corrections stop without a timer. |
| Who remembers committed marks? | The writer, for its latest entries | The consumer, back to what it has delivered | A correction may queue long on a slow link, and a producer may be closed as soon as it has flushed. |
| Where do they wait? | In one queue | In one for each subscription | A hedge must not wait behind the node that it is meant to pass. |
| The node's log is replaced | It declines, and is shunned for 200 ms | It says `ask_again` | The node has done nothing wrong, and may be the only replica. |
| A window is too large | Ends the subscription | Waits for its commit | Only committed rounds can be held against a stream. |

Delivering a batch used to drop all unfinished pieces, since none could be of the same node. Now the next batch's may have come while one was held. That has a test.

## The gain

Simulated: five nodes, 30 streams of 50 one-window batches a second, and a disk that takes 0.2 to 4 ms, and up to 30 for one write in 50. *Before* is the same build,
with `takes_early` cleared on the wire. Lag is p50 / p99 in ms, for seeds 0, 1 and 2.

```sh
SEAMGRID_TRIP_US=1500 SEAMGRID_FIRST_SEED=0 build/src/sim/sim_test --gtest_filter='Early*Trips'
```

| Trip | Dead | Before | Early | Messages a batch, either way |
|---|---|---|---|---|
| 1.5 ms | 0 | 9.8 / 12.4, 9.8 / 11.6, 10.2 / 12.6 | 6.6 / 8.7, 6.7 / 9.5, 6.8 / 9.4 | 17.7 |
| 1.5 ms | 2 | 11.5 / 36.4, 11.3 / 33.9, 11.4 / 35.5 | 8.2 / 31.5, 8.5 / 30.8, 8.2 / 33.6 | 11.4 |
| 5 ms | 0 | 24.9 / 26.9 | 14.3 / 16.5 | 17.4 |
| 5 ms | 2 | 26.2 / 50.8 | 15.8 / 33.7 | 11.2 |

That is the two trips. **With two of five dead, the p99 is the slowest of three disks,** and nothing here helps that.

Real: 58 of the night's d=15 streams at 0.1 of their rates, for 8 s, on five local nodes with tmpfs. It had four cores of a badly overloaded machine, and no delay. In turn:

| | Lag p50 / p99, ms | Acknowledgement p50 | Ratio of the medians | Servers' and clients' CPU, s |
|---|---|---|---|---|
| Before | 4.2 / 33, 4.0 / 30, 3.5 / 28 | 1.6, 1.6, 1.4 | 2.5, 2.5, 2.4 | 12.6, 12.6, 13.0 |
| Early | 5.2 / 37, 2.8 / 25, 4.2 / 29 | 2.5, 1.4, 2.0 | 2.1, 2.0, 2.1 | 11.8, 12.7, 12.4 |

Early was worse in two pairs of three, as was its acknowledgement, which it shouldn't touch. So this shows no gain in lag, and no cost in CPU. Only separate machines can settle it.

## Safety

- 2,800 stories had 620,000 early corrections, and none was delivered early or wrong. Three stories failed, each waiting for something else: a new stream to open while the node
  that seemed to have its model was cut off from its peers, a job after a rack with most of the nodes was lost, and copies to spread over racks.
- A planted bug clears `is_early` on its way to the client. It fails 23 of 100 stories.
- Nodes withdrew early corrections only five times in all those stories. So a seal by the nodes, stalled disks and each way of missing a mark have tests of their own.
- Sweeps ran with no wrong or missing correction from 843e18f and f6cc9c6 against new nodes, and the other way round.

## Fewer cursor checks: kept

A consumer checked its epoch 1 s after each save, and a sweep saves just over 1 s after the last. So most saves followed a needless check, of ten messages.
The first check now waits 1.5 s, which is still within the 2 s after which replicas count a consumer as silent. An idle consumer may learn 0.5 s later that it is fenced.

In the real runs above, 272, 303 and 297 checks fell to 15, 17 and 9, or **from 0.18 messages a batch to 0.01.** CPU didn't change measurably. The simulator showed nothing, since its consumers are never late.

## Fewer pings: lost

The failure detector alone, with five nodes that talk every millisecond, and the client's tick of 2 ms. The time until a node is suspect is the median / worst of 300, in ms.

| Round trip | Rest between pings | Pings a second on a link | It pauses | It talks, but answers no ping |
|---|---|---|---|---|
| 0.2 ms | 3 ms | 238 | 14 / 20 | 15 / 20 |
| | 10 ms | 83 | 19 / 26 | 19 / 26 |
| | 10 ms only while all is well | 89 | 15 / 19 | 19 / 27 |
| 3 ms | 3 ms | 129 | 21 / 29 | 24 / 31 |
| | 10 ms | 71 | **35 / 43** | 35 / 43 |
| | 10 ms only while all is well | 74 | 23 / 27 | 26 / 36 |

A plain 10 ms looked free, and costs 14 ms of a budget of 50. Suspicion takes two pings in a row, one to the node and a later one to another, so the rest counts twice.
Resting only while the node talks and no answer is overdue wins most of that back. But in the simulator it saves only 0.2 of 17.7 messages a batch, and the worst lag when a first
node fails went from 37 to 39 ms, as the mean of nine runs. That is a poor trade. It is in `experiments/fewer-pings.patch`.

## Commits on the next append: [built later](late-replicas.md#commits-on-the-next-append)

It would save up to 5 of 17.7 messages, the only large part left. A replica that hears of commits late seems behind in `Saved`, puts off cursors past its commit point,
and delays a consumer that is another client's. So it needs a replica to say whether it can wait, and the writer to tell a hedge's node at once.
