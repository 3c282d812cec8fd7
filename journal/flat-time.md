# Does decode time per round stay flat?

**Answer.** Not for one window in flight. Its time per round is within 15% from d=15 to 21, and then rises: at d=51 it is
3.7, 7.1 and 8.1 times that at d=15, for bulk noise of 0.1, 0.3 and 0.5%. The obstacle is the 10% seam, whose clusters nearly
percolate. With many windows in flight and units that grow with the window's volume, it falls to 0.34 to 0.54 of d=15's by
d=39, on 18 units. At d=51, on 30, it is back at 0.73, 0.97 and 1.08: the volume has outgrown the units, and each of them is
slower when nearly all 32 cores are busy. These are medians of three runs of 200 windows, which is short for a pipeline of 30.

**Decision.** On that seam, the default grid is `2x1x1`, which parts X from Z and cuts no edge. More cores go to more windows.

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

## What we tried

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
or 10 exchanges at p99. `best_shape` has these costs fitted in. Its figures for models without a seam are unmeasured.

## The tail near percolation

At d=51 and 0.5%, in µs a round, on real units of a 32-core AMD EPYC with AVX2. Each cell is the range of three runs.

| | windows | median | slowest, or p99.9 |
|---|---|---|---|
| One core (mean) | 512 | 66 to 69 | |
| `3x2x5`, even cuts, never giving up | 30 | 227 to 248 | 443 to 1,198 |
| The same, giving up after one unit's time | 30 | 271 to 356 | 394 to 532 |
| `2x1x1` | 2,000 | 43 to 45 | 59 to 80 |

Not cutting is the cure. Giving up bounds the damage when the data is noisier than its model says.

### Over 100,000 windows

**The p99.9 is 1.7 to 1.8 times the median**, against a target of 3. To save time, four instances ran side by side at `b520f49`, each
with its own noise and 8 cores of a 32-core AMD EPYC with AVX2, for 443 s in all. Each chose `2x1x1`, and gave up no window:

    taskset -c 0-7 build/seamgrid bench distance --distances 51 --p_bulk 0.005 --windows 25000 --json

| seed | median, µs a round | p99 | p99.9 | slowest | p99.9 over median |
|---|---|---|---|---|---|
| 1132546335 | 61.1 | 86.0 | 107.1 | 309 | 1.75 |
| 3025241286 | 59.8 | 86.1 | 101.9 | 120 | 1.71 |
| 1211476398 | 60.3 | 86.9 | 109.5 | 185 | 1.82 |
| 1419926879 | 60.2 | 86.0 | 101.4 | 233 | 1.68 |

We have each instance's quantiles, not the pooled ones. The pooled ratio is at most the highest p99.9 over the lowest median, 1.83.
The slowest window took 5.1 times the median. A window has 204 rounds, so the median is 12 ms, against 9 ms in the table before.
One core was slower too, at 90 to 104 µs a round: the instances shared the machine, whose host was busy. A quiet machine's lower
median could give a higher ratio.

## What might do better

- A kernel that can take in a settled cluster in mid-growth, so that a large cluster is grown once.
- One host for each large cluster, whose neighbours only check its border. That saves their regrowing, but not the host's.
- Lock step on the vector kernel, which alone splits a cluster's growth. At about 400 exchanges and 150 barriers a window,
  we estimate 1 ms for those alone, against budgets of 0.3 to 1 ms.
