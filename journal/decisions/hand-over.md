# Who generates a job's stream

## The problem

A job's stream moved only after 800 ms of silence, and its first replica took it back however slow that was. So a machine that was stopped for 40 ms of every 100 kept a fifth of the
streams late. One with a link of 10 Mbit/s put its streams 35 s behind, and rising. One that a single other machine still heard stopped its streams for good. A death cost up to 2.1 s, and the way home 1.2 s more.

## Roofline

| Event | What it must wait for | Floor | Measured, on one host |
|---|---|---|---|
| Hand-over | One message, and a bid: three round trips and two syncs. The last corrections come meanwhile. | About 1 ms on one host, and 12 ms on machines 3 ms apart | 4 ms from the bid to feeding, at the median of 138; 11 ms at p90 |
| Kill | The closed link, a vote and a bid | The same, and the victim's exit | All 17 bids won within about 60 ms of the signal. The longest gap in a report was 87 ms. |
| Silence | The patience, a beat and a bid | 250 to 310 ms | 346 and 363 ms for a pause; 520 ms for a power loss on five virtual machines |
| Slowed by 40% | Enough samples to tell it from chance | A few periods | Shunned after 0.8 s here, and 1.2 s on five virtual machines, by the first bound |

The host had a load of 80 to 90 on 32 cores throughout, and each figure is from one run. They are upper bounds. Five nodes with TLS ran every fifth stream of `night.toml` at a scale of 0.05 to 0.3.

## Choices

| Question | Chosen | Others | Why |
|---|---|---|---|
| What is progress | The generator's claim, and new rounds on the voter's replica | The commit point against the clock, alone | A stream that is held for `max_errors`, refused, or has no clock makes none, and is well. Only its generator knows. |
| When a claim is withheld | If the stream is held up, and its machine is late or hears no majority | Whenever it is held up | With all disks slow, idle generators would take the streams in turn for ever. Reasoned, and not built. |
| Who votes | Generators, in their beats | Nodes, when asked | It saves a round trip, and needs nothing new of a node. If too few generators are new, an old one is alive and takes the stream by the old rule, so no version gates it. |
| Who takes a dead machine's streams | Heirs that it had named | A hash; or a plan that each survivor works out | A hash ignores the work. Survivors' views differ just then, and two bids for a stream may win an end each, which costs a second. |
| How a stream is handed over | A baton, sent while the successor bids | Save the cursor, then bid | That adds a save and the consumer's bid after the drain: 16 ms by estimate, on separate machines. Not built. |
| | | Cut at a round in the future, and feed before the baton comes | A correction may straddle the cut, and neither side could judge it. Not built. |
| Who is slow | Later than twice the median, in a mean of logarithms | The share of late samples; the mean delay | A share saturates when all are a little late. A mean lets one stall of 100 ms weigh as much as a second of steady trouble. |
| Which stream evens out the work | The one that moved longest ago | The largest | A machine that fails its trial would hurt the same streams each time, and the target is each stream's p99. |

## What each change gained

| Change | Before | After | Where |
|---|---|---|---|
| The rule as a whole | 400 streams over 50 ms | 147, or 78 outside the seconds without a majority | [Five virtual machines](../measurements/five-machines.md), with a slow one and two deaths |
| | A link of 10 Mbit/s: 35 s behind | The run holds: nothing is late from 1.3 s after the fault, through the return | One host |
| Spare batons for heirs, every 200 ms | Longest lag after a kill: 891 ms | 170 ms | One host, at scales of 0.2 and 0.05. The lag was of rounds that were decoded again from a cursor up to a second old. |
| No mark in a successor's first subscription | 193 ms at each hand-over | 23 to 42 ms, beside 33 when calm | Simulator |
| Two beats between *late* and *shunned* | Two late machines both shed, and one machine had 2.3 times its share | At most 1.4 | Five toy generators, each late in turn |
| A slack of a quarter, from 15% | 43 moves in a calm run of 80 streams | 22 | One host. The first run was also busier, and shunned a machine. |

Spare batons cost a machine at most 500 cursors a second, of up to 4 KB. Their CPU time wasn't measured.

## What went wrong

- **The successor starved itself.** Its subscription named a mark of the log that covered the saved cursor. It then saved the baton's cursor, the replica discarded that mark, and never began to decode. The route's hedge hid it as 200 ms of lag.
- **A machine without streams always looked best.** With one figure for loop, links and streams, it was calm as soon as it was empty. They are now compared apart, so it must bring its own stalls down to the others'.
- **The first bound missed a real slow machine.** On five virtual machines, one had 11% of its rounds late for 9 s, and 2.6% for 20 s more, and was never shunned. The bound had been fitted to stalls of 40 ms in every 100, and a
  host's are a few a second. The delay was also sampled by time, so a stream with five batches a second hardly counted. It now holds its last batch's delay, doublings count from 20 ms, and the bound's constant fell from 0.15 to 0.06.
  In the simulator, three stalls of 40 ms a second empty a machine within 2.5 s.
- **A shunned machine came back after 6 s,** while its host was still busy. Those spells last about 20 s, so the first probation rose from 2 to 8 s.
- **Haste before the start.** Machines stall for hundreds of milliseconds as they load models. Generators took each other's pending bids, two won an end each, and the stream was taken over just after the start. Patience is 2 s until then.
- **A wrong guess:** that a kill took 270 ms. The report counted from the last new round on the voter's replica, and forgot the last claim.
- **The new faults found an old bug.** A client gave a new stream's model to one node, and asked only that one again. If the replicas couldn't reach it, the stream never opened. The client now asks the next node.

## The longest gap

On five virtual machines a power loss gave a `longest_delivery_gap_ms` of 638 to 739. But the streams delivered again after 385 to 434 ms, which is `moves.longest_gap_ms`.
The rest is the baton's age: the dead generator's last deliveries die with it, so the report counts from the last that it knows of.

| Change | It saves, by reckoning |
|---|---|
| A generator votes at the tick when its patience ends, not at its next beat | 25 ms on average |
| Batons every 100 ms, from 200, and after 4,096 defects, from 16,384; one mail for each heir | 100 to 250 ms of the reported gap |
| A new heir gets the last baton at once | Up to a second, for streams whose heir had just changed |
| Not taken: a patience of 200 ms | 50 ms. Hosts pause machines for that long, and a takeover then costs more than waiting. |

A hand-over takes about three commits, so at 13 ms each some pass 50 ms. That costs a stream a few hundredths of a second, unless a long window ends just then. So such a stream now waits until that window is delivered. None of these was timed by itself.

### On 25 machines

There a rack's loss gave a `longest_delivery_gap_ms` of 1.0 to 1.4 s, also at half of the load. The guess was that some takeovers were slow, and passed the second that is excused. The reports say otherwise.

| Seed | Streams delivered again after, ms | Reported gap | Streams with a lag of 900 ms or more, of those taken over |
|---|---|---|---|
| 7004 | 683 | 1,290 | 8 of 653 |
| 7005, half | 368 | 1,123 | 1 of 334 |
| 7006 | 517 | 1,354 | 3 of 788 |
| 7007, half | 523 | 1,036 | 3 of 406 |

In the last three runs all of those have d = 5 or 7 and slow clocks. A baton was sent only after 4,096 defects, which takes them up to a second and a half. So their heirs went back that far, and delivered those rounds again.
The rule had weighed only the cost of decoding them twice. It is gone: any stream that has delivered something gets its baton. The cap of 1,000 batons a second for each machine stays.
Those rounds arrived with the stream's first correction, inside the excused second, so this mends the figure and no verdict. Its CPU time wasn't measured. The simulator has no spare batons, and so couldn't show this.

The reported gap is still the takeover plus a baton's age, so it can pass 600 ms: heavy streams, which always had batons, reached 734.
In one later run of `night.toml` on five machines, two power losses gave 397 and 483 ms.

## Checks

1,000 seeds of `GreyStories` ended with an undisturbed run's counts, through 3,790 hand-overs and 6,191 takeovers. They ran before the last change of the bounds, and the simulator has no spare batons.
A cluster of three nodes of 843e18f was upgraded node by node under a job, with the right counts.

With one node of five at a tenth of its speed, each on one core, 3 of 80 streams still had a median lag of 67 to 114 ms, where 16 had 100 to 160. The host's load was over 160, so that one run
doesn't say whether the rule is to blame. The last bounds and the spare batons have not run on separate machines.

## Not done

[Busy hosts](busy-hosts.md) and [placement by work](placement-by-work.md) go on from here.

- A stream all of whose replicas are replaced stays with its old generator until that fails.
- A disk counts as slow only from syncs of 100 ms. If all disks are a little faster than that, and most machines have no stream, a stream may move once for each probation.
