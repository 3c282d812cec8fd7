# Does decode time per round stay flat?

**Roofline.** From d=15 to d=51 a round's work grows 5 to 12 times, so flat time needs that speed-up from one window. At 0.5% the simulated floor of time
slices is 0.81 of d=15's time under `plain`, and 1.01 under today's default rule. [grid-strides.md](../decisions/grid-strides.md#roofline) traces where the rest goes.

**Nearly.** From d=15 on one core to d=51 on 19 to 24 threads, one window's time per round rises 1.2 to 1.5 times, at 0.1 to 0.5% bulk
noise, while the work rises 5 to 12 times. With many windows in flight it falls at 0.1%, and is level at 0.3%. [The manual](../../docs/performance.md#time-per-round-against-distance)
has the figures, and [chain.md](../decisions/chain.md) says what keeps the curve from being flat.

**Decision.** The default grid is a [chain of time slices](../decisions/chain.md), `2x1xT`. It takes tens to hundreds of exchanges, where we had
set ourselves 8. No design with so few can be flat on a 10% seam, as the next two sections show, and flat time matters more.

## The clusters

The largest cluster of a 255-round window at d=51, over ten windows:

| bulk | defects | other vertices reached | rounds | width, of 102 | ticks |
|---|---|---|---|---|---|
| 0.1% | 110 to 950 | 180 to 2,000 | 17 to 107 | 4 to 7 | 41 to 61 |
| 0.3% | 460 to 2,000 | 970 to 4,300 | 53 to 157 | 9 to 15 | 49 to 76 |
| 0.5% | 1,700 to 4,600 | 3,600 to 10,000 | 118 to 234 | 19 to 35 | 53 to 87 |

At 0.5% one cluster is up to a tenth of the window's work and lasts for most of it. Its parity changes everywhere at once,
so a unit can only get it right by growing all of it. Each small cluster that it is then found to touch means growing all of
it again, and so does each unit that hears of that. The slowest windows grew it eight times in a row. Flat time needs a
speed-up of 6 to 13, which leaves time to grow it about once.

## First attempt: boxes that settle alone

Critical paths at d=51 in µs, median and worst, from a simulation of the real protocol that charges for each defect and
reached vertex, with a core for each unit. They are from 30 to 300 windows.

| grid | idea | 0.1% | 0.3% | 0.5% |
|---|---|---|---|---|
| 1x1x1 | | 1,140 | 3,000 | 5,560 |
| 6x1x5, halo of 4 rounds | equal boxes, as the design study has it | 520, 10,900 | 2,150, 7,500 | 8,260, 32,600 |
| 6x1x5, halo of 16 rounds | most clusters whole at the first try | 240, 7,100 | 1,580, 9,800 | |
| 6x1x1 | the seam whole in one unit | 415, 670 | 1,050, 1,490 | 2,870, 17,700 |
| 10x1x1 | more units for the bulk | 436, 935 | 1,030, 2,130 | 3,680, 20,700 |

The simulation flattered every grid that cuts edges. On real units, a bulk box of 6,000 defects took 390 to 660 µs for its
first run, where half of the window, 15,000 defects, took 500 to 700 µs in `2x1x1`. The profile was diffuse: the kernel's
misses in a sparser array, its report of the clusters, the pieces, and each column unpacking all the rounds. So at 0.1%,
`6x1x4` took 5.8 to 6.5 µs a round against one core's 8.8 to 9.9, the same ratio as `2x1x1`, with a p99 of 11 to 16 µs and 9
or 10 exchanges at p99.

With that design the best grid was `2x1x1`, which parts X from Z and cuts no edge. From d=15 to 51 a window's time per round rose 3.4,
7.0 and 7.8 times on a Zen 3, and 3.2 and 7.4 times (0.1 and 0.5%) on a Zen 5.

The chain against that design, alternately on a Zen 3, in µs a round for one window at d=51 (400 windows a run):

| bulk | `2x1x1`, settle-alone | chain |
|---|---|---|
| 0.1% | 8.6, 6.9, 6.6 | 2.4, 2.6, 2.1 |
| 0.3% | 24.4, 29.5, 27.2 | 5.2, 4.7, 5.4; 87.5 in a warm-up run on a stalled host |
| 0.5% | 48.3, 42.9, 52.3 | 10.3, 9.3, 9.9 |

## The tail near percolation

At d=51 and 0.5%, in µs a round, on real units of a 32-core AMD EPYC with AVX2. Each cell is the range of three runs.

| | windows | median | slowest, or p99.9 |
|---|---|---|---|
| One core (mean) | 512 | 66 to 69 | |
| `3x2x5`, even cuts, never giving up | 30 | 227 to 248 | 443 to 1,198 |
| The same, giving up after one unit's time | 30 | 271 to 356 | 394 to 532 |
| `2x1x1` | 2,000 | 43 to 45 | 59 to 80 |

For settle-alone, not cutting is the cure. Giving up bounds the damage when the data is noisier than its model says.

A chain has no such tail, since it grows nothing twice. But it waits for its slowest unit in every tick, so it feels each pause of any of
them. A pause of 1.5 ms in one window of a thousand is enough to miss a p99.9 of three times the median.

Its first p99.9 was 4 to 10 times the median, always close to one core's time, so we suspected windows that fell back to one unit.
Then we suspected two polling units on one core. Pinning units made it worse (p99 of 27 to 31 µs a round against 6 to 7, with a soak
on the same machine), and yielding sooner changed nothing. A trace showed all boxes answering on time, and the pool's thread then
taking 6 ms: the benchmark keeps its corrections, and every 19th touched a fresh huge page, which a virtual machine must fetch from
its host. The benchmark now warms its heap as a node does.

Runs of 8,000 windows then gave 2.0 and 1.9 times the median, and we thought it cured. A run of 100,000 gave 5.4. Listing the slow
windows showed most of them in runs of up to ten, just after the units had slept: the system had woken two on one core. So the second
suspect had been right too, and pinning had been the wrong cure. A unit now moves off a core that another shows (`pool/shm/seat.h`).

| p99.9 over the median | Windows | Runs |
|---|---|---|
| Before | 50,000; 100,000 | 4.8; 5.4, 5.3, 5.7 |
| Units move | 25,000 to 50,000 | 2.1, 2.3, 2.1, 2.1, 2.3, 2.0 |
| Units move | 100,000 | 3.1, 4.0, 5.1, 2.0, 5.9 |

So the runs after a sleep are gone, and the target is still **missed in four long runs of five**. We traced the scheduler through 25,000
windows. In ten of the twelve slowest, another program's thread, mostly the guest kernel's memory monitor, took a unit's core for 2 to 6 ms
while other cores were idle. Our own heap thread did it in the other two. That befell 0.05% of the windows, close to where the target looks. Why the longest runs do worse, we don't know.

We tried letting a waiting unit sleep after 550 or 200 µs, so that its core would pull the displaced one. Beside a thread that took a core
for 5 ms ten times a second, the p99.9 was 25 and 11 µs a round, or 29 and 23, against 29 and 31. That is too uneven to keep. The pool could
move the displaced unit itself, but a lag of 50 ms doesn't need it, and we didn't build it.

## Many windows in flight

At d=51 and 0.5% the pipelined time was 2.1 µs a round in short runs and 1.3 in long ones. The first timed draw alone took 2.5 to 4.4.
Cold units made the stream's windows seem to cost over 10 ms, which sent them to the bulk threads, and those were colder still. With that
limit lifted the draw took 1.5 to 1.8, and later ones about 5% less. The limit protects other streams, so we kept it, and the benchmark
warms up for a whole draw. What is left is the host: each of 30 busy units runs at 0.7 of the speed of one alone, or less.

## How much the service should split

A chain takes about twice one unit's CPU time, so the planner builds long ones only under light load. We also tried giving X and Z a
unit each for every window over 1 ms, up to 60% load, even if those units weren't idle (`experiments/split-under-load.patch`). Runs of
6 s on the Zen 5:

| Workload | Planner | Defects on grids | Server ns a defect | Worst stream's p99, ms |
|---|---|---|---|---|
| `night` | kept | 2%, 2%, 2% | 72, 72, 70 | 19, 19, 20 |
| `night` | splitting more | 22%, 24% | 76, 80 | 60, 32 |
| `heavy-night` | kept | 5% | 62 | 21 |
| `heavy-night` | splitting more | 27% | 79 | 1,229 |

Lag there is mostly batching and queueing, and even the longest window takes one unit 6 ms of the 50 allowed. So splitting under load
buys nothing, and we depart from the design's "split above 1 ms" whenever the pool is over a fifth busy. At a quarter of the night, 23%
of the defects are on grids.
