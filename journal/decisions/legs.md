# Decoding a window while its rounds come

**Problem.** The last streams over 50 ms were always those with large windows. On 25 machines, endless d=51 streams had a median lag of 17.7 ms where their neighbours had 14.3, and so few windows that one or two late ones failed them.
In `wide-night`, a d=51 window in the X basis has 12,900 rounds and took 0.5 s. A window's rounds take seconds to come, and all its work came after the last.

**Roofline.** A result depends on later rounds as far as clusters reach. So the least work after the last round is that of a cluster's length: 30 to 100 rounds, and 400 or more close to percolation.
Sending the correction remains, since no part of it is final before the window ends.

## Options

| Option | Why not, or why |
|---|---|
| A wider grid at any load | The largest window has 700 ms of work, so ten units can't meet 50. It also holds them all at once. |
| Unpack and pair ahead | A fifth of the work. We had [stopped there](grids-in-service.md#long-windows-on-cores-that-stall), believing that growth can't start early because a cluster may span the window. It may, but it seldom does, and that can be checked. |
| Shorter windows | Other edges, and [more errors](windows.md). |
| Decode overlapping slabs alone, and compare their histories at a round between | Twice the overlap, and a new proof of what must agree. On paper. |
| Keep a half-grown window on a unit | Strides go through the whole window together, so no part can finish. And units would hold state. On paper. |
| **A chain whose slices run at different times** | Chosen. |

A chain's slice is a function of its rounds and its neighbours' letters. So a *leg* runs beside a short *scout* that stands in for the future, and records their letters. The next leg hears the recorded ones, and checks that it says what the scout said.
If so, the two were a true chain, and the chain's own proof covers them. If not, the leg before is dropped.

- **Letters can't be compared as bytes.** Their order and the numbers of clusters depend on far-off rounds. We compare a digest of what the reader makes of them.
- **The check comes after every exchange.** After the first difference, the recorded letters name vertices that never woke. It also finds a refutation early: at d=51 and 0.5%, after 1.8 ms of 4.
- **The scout runs on the last box's thread,** so a leg can take one unit and wait for nobody.

## How long a scout must be

Batons refuted, in %, by the scout's rounds. Each row has 300 slabs of 360 rounds under `correlated`. Most slabs weren't tried with longer scouts once one had held. Every pair of legs whose baton held had the kernel's edges.

| Device: bulk and seam noise | 16 | 32 | 64 | 128 | Whole slab, ms | A leg of 288 with a scout of 64 | The last 72 |
|---|---|---|---|---|---|---|---|
| d=15, X, 0.4% and 10% | 7 | 0.3 | 0 | 0 | 0.64 | 0.82 | 0.23 |
| d=51, 0.1% and 10% | 20 | 4 | 0.3 | 0 | 1.8 | 2.0 | 0.47 |
| d=51, 0.3% and 10% | 55 | 17 | 2.3 | 0 | 4.9 | 5.1 | 1.05 |
| d=51, X, 0.4% and 10% | 51 | 12 | 1.3 | 0 | 7.5 | 8.1 | 1.6 |
| d=45, 0.5% and 8% | 66 | 23 | 5.7 | 0.7 | 8.6 | 9.4 | 1.9 |
| d=51, 0.5% and 10% | 91 | 61 | 37 | 12 | 11.5 | 12.7 | 2.4 |
| The same on four modules | 100 | 99 | 87 | 45 | 41 | 43 | 7.1 |

Times are medians on one core of a shared Xeon. No one length suits all, so each stream's follows its refutations. A window of 360 rounds takes 1.3 times the CPU in two legs, and about 1.6 at the worst noise, where a grid took 1.4.
So only a leg that saves 2.5 ms is run. A window that outgrows the cache takes less in legs than whole.

## What else stood in the way

| Found | Cure |
|---|---|
| A stream's first window still took 0.7 s. A node opened a decoder only once a window was complete. | It opens one after 128 rounds. |
| The last leg was 45% of a d=51 window, since generators sent it in three or four even parts. | The last part is 60 ms of rounds. |
| A sweep ends an endless shot by declaring its length, which can stretch the segment over its buffer. | Only the legs in that buffer are dropped. |
| All 120 streams were 200 to 300 ms late at a sweep's stop, and half of them at its start. We blamed the burst of last windows. A profile showed the generators building the kernel's tables, to see whether each large window fits. | They do so only within a factor of three of the limit. Our first cure went by a shot's widest round, its last, and so missed the three largest streams. At d=51 the check fell from 140 ms to a microsecond. |
| Near percolation a scout is 35 ms of work or more, on one unit, while up to nine others poll for it. | No box is shorter than the scout. A leg whose boxes would pass 25 ms is bulk. |
| After a takeover a window is all there, so it would run whole. | It runs in legs too. We didn't time that. |

## Results

`wide-night` for 20 s on a quiet 32-thread EPYC, on three nodes of ten units. Three runs of each, in turn. Lags are in ms.

| | Median lag | The d=51 X stream's median | The worst stream's median | Servers' ns a defect | On grids |
|---|---|---|---|---|---|
| Whole windows | 8.0, 7.1, 7.4 | 770, 506, 537 | 770, 506, 537 | 166, 158, 156 | 58 to 61% |
| Legs, with the first three cures | 5.5, 5.4, 5.6 | 10, 9, 10 | 16, 29, 15 | 143, 140, 145 | 54 to 55% |
| With boxes that fit their scouts, and the generators' first cure. Later runs, of 30 s. | 6.1, 6.2, 6.2 | 9, 10, 11 | | 137, 139, 138 | 53 to 54% |

A leg on one unit doesn't count as a grid.

In the last row's runs the p99 of all rounds was 21, 17 and 18 ms, from 248, 459 and 235. Until the stop, 1, 0 and 1 of the 120 streams had over 1% of their rounds late. **With the stop, 22, 17 and 22 miss, so those runs don't hold.**
A sweep ends all its windows at once. That took up to 82 ms, and up to 145 for the three streams that still built tables. We haven't run it since their cure, nor for the whole 300 s, in which only a last segment of over 3 s can fail a stream.

In one run of the big night on 25 machines, the endless d=51 streams then had a median lag of 15.7 ms, and those at d=39 had 15.6. Other changes and other hosts lay between the two runs, so compare only within each.

## Why large windows still miss first

In a later run on 25 machines, two thirds of the 69 streams that missed had d = 39 or more. **Wrong guess:** that their last leg, their place in the queue or their corrections' bytes made them later. They aren't later. They are judged on fewer corrections.

| Corrections in the run | Streams | With d ≥ 39 | The median stream's p50 / p99, ms | Late rounds | Missed | Expected by chance |
|---|---|---|---|---|---|---|
| Under 300 | 88 | 88 | 13.5 / 35 | 0.36% | 8 | 6 |
| To 1,000 | 400 | 335 | 14.1 / 39 | 0.36% | 26 | 16 |
| To 3,000 | 517 | 330 | 14.2 / 40 | 0.33% | 8 | 10 |
| To 10,000 | 507 | 208 | 13.9 / 39 | 0.30% | 2 | 6 |
| More | 1,608 | 74 | 15.8 / 39 | 0.29% | 16 | |

The last column gives each stream the late share of a random one with d ≤ 15 and over 30,000 corrections, and draws its own independently. This count leaves out the faults more roughly than the judge, so it has 60 misses.
Acknowledgements took 12.5 ms of the median lag of 15.4, so a quicker last leg could gain little.

By the same draw, half the late share would leave 3 of the first three rows' 31 misses, a quarter 0.4, and a tenth 0.05. So a run holds only if about 0.05% of all rounds are late.

## What a stop leaves

A sweep ends all its windows at once. We traced the pools of `wide-night` at full size, on three nodes of ten units and a Zen 3 whose 32 threads behave like 16 cores. The stop brought 0.93 s of work, with up to 0.39 on one node.
So ten units need about 40 ms at best. A third of it was in 20 windows that had no leg, mostly because their scouts would be a third of the window. Another third was in last legs that took grids, and so waited in the queue.

Legs were 12 ms long, or twice their scouts, though most scouts take under a tenth of that. These are single runs of 10 s, with two seeds. A miss is a stream whose p99 is over 50 ms.

| Legs | Work at the stop, s | Last correction, ms | Misses | Units' ns a defect | On grids |
|---|---|---|---|---|---|
| 12 ms | 0.93 | 89 | 18 | 92 | 53% |
| 12 ms; no grid for speed while work waits | 1.00 | 82 | 18 | 95 | 52% |
| **4 ms or four scouts,** with that | 0.79 | 74 | 10 | 89 | 34% |
| 2.5 ms or four scouts; no grid for speed. Another seed. | 0.73 | 61 | 6 | 96 | 28% |
| 1.5 ms or three scouts. That seed. | 0.72 | 73 | 12 | 100 | 18% |

Legs of 4 ms cost no more than those of 12, since most now fit one unit. Shorter ones cost more and leave hardly less. Making a leg wait at most 100 ms for rounds (`experiments/fewer-repeats-and-shorter-stops.patch`) would pay for a scout ten times a second on every stream, and wasn't taken.

A last leg now also takes one unit if it costs less than twice the queue's wait, since one unit's order may pass the queue and a grid's may not. That wasn't timed by itself.
With both, two runs of 20 s had 17 and 3 misses, and their last corrections took 90 and 66 ms. Three runs of 12 s before had 12, 19 and 27 misses, and 63 to 85 ms. **So the stop still makes some corrections late, and a short run doesn't hold.**

**One run of the whole 300 s didn't hold either.** Its lag was 6.8 ms at the median and 27.6 at the p99, and its last correction took 65 ms. 8 of the 120 streams missed, the worst with a p99 of 422 ms.
The host took 114 core-seconds during that run, so we don't know how many of the eight missed by the stop.
