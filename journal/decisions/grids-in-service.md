# Grids in the service

## Roofline

A chain of n does one unit's work, plus its cuts, and in each stride waits for its slowest slice. A trace of three slices of a d=51 window at 0.3% noise has about 16% of their work
at the cuts and in halos, and waits of 19% of the work. That makes 1.35 to 1.4 times one unit's CPU time, of which only the first part could go with better code. Our aim was 1.3, with a fifth of
the night on grids and the highest load within 5%. At 1.4 those two can't both hold, and the load comes first.

Figures are from a virtual Zen 5 with 32 threads, which others shared, unless they say Zen 3: that one was quiet. Three nodes of ten units, and one run each.

## Why a chain of two cost 1.75 times one unit

We suspected a cold second kernel state, allocations, and a copy of the order for each box. All three are gone, and none was the cause. A trace of each box was:

| For each window on two units, `night` at 1.5 | Sleeps | Polling, over work | Asleep, over work |
|---|---|---|---|
| A box polls for 40 µs (a busy host) | 17.5 | 17% | 88% |
| For 500 µs (a quieter one) | 0.1 | 17% | 2% |

Waking an idle virtual core takes hundreds of microseconds. So once one box slept, its neighbour's wait passed 40 µs, and that slept too. The hosts differ, so the table overstates the gain.
Polling also yielded to any thread, which lost the core for a whole time slice. And a slow grid was cancelled at twice its expected time, often when nearly done. Now its time counts from its last step.

## What limits grids, without a budget

| Signal | What it catches | What it misses |
|---|---|---|
| The queue's wait: no box is shorter | Stalled grids that hold the units. In the simulator, boxes that are 2 and 4 times too slow leave lag under 20 ms. | Three nodes share a machine, so units can be free while cores aren't. |
| Starvation: an order's wall time less its CPU time | A machine with no free core. Overloaded, the night cost 78.6 ns a defect with grids and 78.0 without. | Cores that share their hardware: the machine is full before any thread waits. |
| The pool's load: the least box grows with it | That. | |

With only the first two, the Zen 3 at 1.85 times the night had 21% on grids, took 94 ns a defect against 85, and didn't hold (worst stream 122 ms against 39).

**Tried and dropped:** long windows on one unit in the urgent queue. It cut their p99 from 32 to 29 ms, but a hog's long windows would then starve all short ones.

## Long windows on cores that stall

**Problem.** On five 8-core virtual machines, the last streams over 50 ms were at d=45 and 51. Their windows take one unit 7 to 12 ms, and come so seldom that three late ones in five minutes fail the stream. The planner gave them two units at most,
though half the cores idled. A core that stalled cost twice the box's time and 10 ms before a retry, which threw the grid's work away.

**Decision.** A window may have the units that the pool can spare. Units count each stride in shared memory, so the pool knows of a stall in about 5 ms. It then starts a second attempt and keeps the first, since most stalls are short.
Boxes poll for 2 ms, not 0.5, because those hosts take that long to wake a core. That last figure is from their wake-ups, and we didn't time it apart.

Three d=51 streams at 0.5% on five units and four shared cores, with one unit stopped for 40 ms of about every 100. Lag in ms, in two runs of 430 windows:

| | Median | p99 | Servers' ns a defect |
|---|---|---|---|
| `843e18f` | 13.6, 12.9 | 58, 54 | 167, 161 |
| Now | 9.7, 11.5 | 49, 55 | 175, 188 |
| Now, with every window on one unit | 18.0, 18.2 | 63, 56 | 119, 124 |

So a grid doesn't make the lag worse there, and costs half as much CPU again. About 2 ms of the gain over `843e18f` is from quicker acknowledgements. These runs **don't show a better p99:** it is their four worst windows, and a run's first ones
meet cold memory. With other programs on the same cores, the pool's own time had a median of 14 ms and a p99 of 59 on grids, and 25 and 82 without. In the simulator, a 9 ms window whose core stalls for good takes under 12 ms.

One d=51 stream was then late in 10 of 56 windows during the 50 s after two nodes returned, on calm hosts. Under the night, each unit's memory grew by 7 to 18 MB past the 16 that it touches at its start. That is four to nine fresh huge pages, at 8 ms each there,
and a rare window takes about that long to visit every unit. Units now touch 32 MB, and grow by 2 at most. We inferred this cause, and didn't see it on those machines.

Decoding ahead of a window's last round could do only the unpacking and the first part's pairing, a fifth of the work, since a cluster may span the window. That guess was wrong: see [legs.md](legs.md).

## Very large windows

`wide-night` fell behind and stayed there, on a machine with cores to spare. Four things fed each other.

1. A unit's first large box takes fresh memory, at 4.4 ms a megabyte on these machines. In the first two seconds that was 12 core-seconds.
2. That time went into the stream's estimate, so its next window went to more cold units, or to the bulk threads.
3. Two giants at once passed their owner's share, and went to the bulk threads too.
4. Those ran them whole. A window that outgrows the cache costs two or three times as much for each defect, and the Zen 3's nodes reached 16 GB. So the estimate and the owner's backlog stayed high.

Units now report the system's time in orders with page faults, and the estimate leaves it out. A box has at most 2.2 million detectors. A giant that is past its share waits in the fair queue, and then gets its grid.

**What failed.** We first let giants ignore the share while the pool had room. A pool that catches up has none, so it stayed behind. We then gave them grids whatever the machine's state: beside 30 busy threads of other
programs only 13% of the rounds were delivered in time, against 58% before. So starvation overrides the size limit. Cutting nothing at all when starved was worse again, at a quarter of the load (496 ns a defect against 215), since giants then ran whole on cold threads.
On a machine that others fill, `wide-night` still falls behind. The last two cures, and the least box that grows with the load, have not been measured on a quiet machine.

It doesn't hold on a quiet Zen 3 either, in one run each. No round was wrong or refused.

| | On grids | Median lag, ms | p99 | The worst stream's | Windows of over 30 million detectors: the pool's median time |
|---|---|---|---|---|---|
| Three nodes, before stalls were judged by steps | 51% | 20 | 1,229 | 1,853 | 300 to 360 |
| Now | 58% | 7.7 | 250 | 1,088 | 145 to 160 |
| One node with all the units, at half the load | 73% | 4.7 | 138 | 488 | 40 to 44 |

The largest, at d=51 in the X basis, has 67 million detectors and takes 700 ms of CPU or more. So ten units can't decode it in 50 ms under any schedule, and the other windows wait behind it. Twenty took 57 ms. Such streams need shorter windows, or more whole cores in one pool.
We didn't find where the rest of the last row's 488 ms goes.
