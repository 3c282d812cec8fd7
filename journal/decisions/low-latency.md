# A device that waits for its corrections

**Both aims are missed.** With `low_latency`, the median lag is 0.57 of 843e18f's, where the aim was 0.3. `hardware-clock.toml` has a p99 of 11 to 12 ms, where the aim was 10.

## The problem

A d=15 stream at a round a microsecond waited 2.7 ms for a correction. An earlier study traced that to four timers, which save CPU time when there are many streams: small windows linger,
workers tick, and the loops of client and node turn on clocks. Its prototype lost 1.2, 0.5, 1.3 and 0.8 ms with each of them put back. They must go together, since small batches start the loops' clocks.
The floor is three bare replicas that write and sync what comes.

## The design

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Where does the option live? | In the stream's record. Any consumer, a job's next generator and each node then know it, with no new message. | In a connection's greeting: each consumer would have to ask for it too. |
| A client's other streams | Keep their loop and its clock. These get a loop, links and workers of their own. | Stopping the shared loop's clock, which queues the device's rounds behind the others'. |
| The node | Has no clock for 3 s after such a batch. | |
| Overload | A window waits for 15% of the stream's present lag. [All streams](../measurements/packets-and-waits.md#what-goes-in-a-batch) have that rule. | A smoothed recent lag, as in the prototype, which is one more state and outlasts a stall. |
| Large windows | Go in parts of 8,000 defects, at least 0.3 ms apart. | |

On four cores, where the stream all but fills its node's one unit, the rule for overload gave 1,500 batches a second and a p99 of 24 ms, against 29 without the option. So it doesn't collapse.

## Measured

`bench/reaction.py --seconds 5`, on 32 quiet virtual cores of an EPYC. Three nodes share one disk. The builds took turns, and every run is here. Lag is p50 / p99 in ms.

| | Runs | Cores |
|---|---|---|
| The floor, with sleeping threads | 0.60 / 0.94, 0.49 / 3.2, 0.48 / 0.95 | |
| 843e18f | 2.74 / 4.4, 2.70 / 4.6, 2.72 / 4.8 | 3.0 |
| Now, by default | 2.96 / 5.4, 2.96 / 5.0, 2.77 / 4.9 | 3.1 |
| **With `low_latency`** | **1.63 / 3.1, 1.54 / 3.0, 1.54 / 3.1** | 4.8 |
| Its acknowledgements | 1.41 / 2.2, 1.33 / 2.3, 1.32 / 2.4 | |
| Beside half the night: 843e18f | 8.4 / 15.0, 7.7 / 13.3, 8.1 / 14.5 | 9.7 |
| Beside half the night, with `low_latency` | 2.6 / 6.5, 2.4 / 5.7, 2.5 / 6.6 | 12.4 |

The acknowledgement is 86% of what is left, and 2.7 times its floor. Making a batch takes 0.03 ms. On tmpfs, at a tenth of the rate on four Xeon cores, the lag was 0.43 / 1.3 ms.
That points at the journal's way to the disk, which wasn't traced.

## The tail of `hardware-clock.toml`

Its late rounds came in one spell, in the first two seconds. At a tenth of the rate on four cores, each p99 in ms:

| | Runs |
|---|---|
| Before | 170, 63, 163, 95, 322 |
| **A wrong guess:** the reference decoder runs just then, so put it under `SCHED_IDLE` | 324, 243, 140 |
| A lender is told the model's id first | 10.2, 12.5, 11.9 |

A profile by the fifth of a second showed all three nodes building the kernel's tables, which they had already. A node that falls 2 ms behind borrows units. It sent each peer the whole model,
through both loops, and each peer spent half a second on its tables, once for each borrower. Now a lender looks among its own models first. One of an earlier release refuses the empty model,
and so gets the bytes as before. The last row's build also spreads the reference's time.

At the full rate on the 32 cores, in runs of 8 s:

| | Lag p50 / p99 | Worst in the first 0.8 s | Worst after that |
|---|---|---|---|
| 843e18f | 4.9 / 76, 5.0 / 222, 4.9 / 89 | 109, 264, 109 | 24, 20, 94 |
| Now | 5.6 / 19, 5.3 / 20, 5.0 / 38 | 34, 33, 68 | 23, 20, 17 |

The start is still the worst part, and sets the p99 of so short a run. Acknowledgements alone have a p99 of 8 ms, with 250 MB/s going to one disk.

## Where the rest goes

A later build on the 32 cores, in runs of 3 s. Medians in ms.

| | Made | Acknowledged | Corrected |
|---|---|---|---|
| The floor: with no disk; with a sync | | 0.13 to 0.16; 0.46 to 0.54 | |
| 843e18f | 0.21 | 1.01, 1.01, 1.02 | 2.58, 2.59, 2.59 |
| `low_latency` | 0.10 | 1.25, 1.16, 1.26 | 1.48, 1.41, 1.53 |
| With zeros written ahead in new segments | 0.10 | 1.10, 1.18, 1.25 | 1.34, 1.42, 1.54 |
| That on tmpfs, one run | 0.09 | 0.52 | 1.16 |

Two paths are each too long, so shortening one gains little. Saving takes 0.1 ms to make the batch, 0.4 in threads and sockets, and 0.7 for the disk, which includes the wait for the frame before.
Decoding takes 1.16 with no disk at all, and its busiest unit runs for 0.71 of the time. The pool doesn't know of the option, and lets a small job wait up to 0.3 ms for a busy unit.

**A wrong guess:** fresh blocks. On a busy disk they tripled a bare sync, but on the quiet one they added 0.1 to 0.3 ms, and `experiments/zeros-ahead.patch` showed no clear gain.

`hardware-clock.toml` had a worst lag of 25 to 33 ms in its first 0.2 s, and mostly 6 to 11 in each later tenth. No loop, worker or disk logged a stall then, so cold units are the guess.
24c7aeed has 4.8 / 11.7 and 4.5 / 12.2 ms in runs of 8 s, and 4.7 / 11.0 in one of 20. Making takes 0.5 / 2.0 of that, and the acknowledgement comes at 2.4 / 4.9.

## Grids only for free units

We traced the pool under `hardware-clock.toml`, on three nodes of ten units and that Zen 3. A window takes 2.0 ms, so the stream keeps two thirds of its node's units busy, and any stall takes twice as long again to work off.
Its first windows each took the whole pool, since the planner's load is a mean over 100 ms and still showed none. Later, most windows of a batch were cut in two though the others had taken the free units. These are single runs, in ms:

| | 4 s: median, p99 | The first 150 ms, at worst | 20 s: median, p99 | Servers' ns a defect | On grids |
|---|---|---|---|---|---|
| Before | 4.3, 26.6 | 34 | 4.0, 11.9 | 82 | 85% |
| The shared memory is touched at the start | 4.1, 15.0 | 27 | | 79 | 87% |
| No borrowing | 4.0, 25.1 | 33 | | 82 | 87% |
| No grids | 4.9, 11.9 | 20 | 4.6, 11.4 | 69 to 73 | 0 |
| No grid while work waits, and touched memory | 4.8, 11.7 | 18 | 4.7, 10.9 | 75 | 17% |

**Wrong guess:** that the start was late from cold memory. Without grids it is as good untouched. So a window is now cut for speed only for the units that are free at that moment. That costs about 0.5 ms of the median.
Five runs of 30 s then had a p99 of 9.7, 9.9, 9.3, 13.2 and 13.4 ms, and a median of 4.3 to 5.1. **So the aim of 10 ms holds in three of five.** In the other two the acknowledgements' p99 was 7.1 and 7.4 ms, not 5.7.
