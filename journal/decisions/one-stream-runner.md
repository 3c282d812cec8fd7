# One stream runner, which the simulator runs

**Problem.** Three pieces of code drove a stream: `StreamRun` for sweeps, `JobStream` for jobs, and `SimulatedShare` in the simulator.
So the main job's own driver was never simulated, and a fix to one could miss the others. `JobStream` also held five jobs in 700 lines.

## How the three differed

| | Sweep | Job | Simulator |
|---|---|---|---|
| Opening | Creates the stream, up to 5 s before its start, and tries again through an outage | Bids for both ends by the record | Bid |
| The clock's stop | Ctrl-C or the plan. A backlog is not sent, and rounds unsaved 2 s later are given up. | The plan alone. Nothing is given up. | `max_shots` alone |
| An unfinished last shot | Closed the stream, on a thread that waited | Offers a bare seal | Never happened |
| An obstacle, such as a seal by the nodes | Seals, and goes on with a new shot | Leaves the stream to another generator | A violation |
| `max_errors` | The point's counter, in one process | A leeway from the lead's counts | None |
| Without a rate | The wall clock | Its own time, in its cursor | None |
| Judging | At once | Only rounds that its own producer has had acknowledged | The simulator's own checker |
| The cursor's state | `StreamCount` | `StreamFigures` | A hash chain |
| Batches | At windows' ends | The same | A fixed size and period |
| Asking for a lead's counts | | Only with a `max_errors` | Always |

## What was built

`StreamRunner` has what they share: the feeder, the checker, the reader, the last seal and the drain. It has the job's way to end a shot.
Stopping early and sealing past an obstacle are two more calls, which only sweeps make. Neither blocks now: the runner asks again at each step.
`SweepStream` creates and deletes. `JobStream` joins `Bid`, `resumption`, `StreamClock`, `error_pacing`, `Release` and `StreamStatistics`.

| Option for the simulator | Verdict |
|---|---|
| Run real streams on the generator's `Loop` too | No. One fast stream draws and checks on several cores, and `Workers` saves wake-ups by its ticks. |
| A virtual executor under `Workers` | More code for the same seam. |
| **`Workers` can be made on a `Loop`, and is the runner's only clock** | Chosen. It took 20 lines. A bid that returns nothing is tried again, so the simulator's needn't block. |

`ProducerHandle` and `ConsumerHandle` still need a thread, so the simulator has two small stand-ins on the real cores. They report to its checker.
The reference sample and the CPU timers are off on a loop, since a replay must give the same bytes.

## What it showed

- All but one of the simulator's tests passed unchanged on the real runner, with their limits on lag. The one relied on `SimulatedShare` asking for counts that no stream needed.
- I expected to compare every segment with the reference, as before. But real noise never repeats, so nothing could be cached, and the reference took over half of tests with millions of rounds.
  Now each stream's first 8,192 rounds and one later segment in 32 are compared. Every syndrome is still checked, and every job that ends is counted by the reference.
- The product didn't shrink by the 700 lines that were estimated. The parts' headers cost what the merge saved.

It changes no count, and claims no gain in speed.
