# Chains whose units lack cores

**Problem.** A chain waits for its slowest unit in every stride. While a host took a fifth of the cores, one d=51 window at 0.5% took 13 to 61 µs a round on a chain, where one unit takes 31 and an undisturbed chain 4.
The pool saw a stall only after 2 to 4 ms, which is several times what one unit needs for the whole window at 0.1%. Its measure of starved units is a mean over a tenth of a second, and the benchmark's forced grid heeded neither.

| Option | Verdict |
|---|---|
| The pool starts one unit beside a late chain, sooner | It would have to tick every 0.1 ms, and the chain's units would go on polling. On paper. |
| A box gives up after one long wait | It misses two units that share a core, and lose 40 µs in each of a hundred exchanges. On paper. |
| It gives up when its waits add up to a share of one unit's time | A chain of two with one slow core would then be thrown away when half done. On paper. |
| **It gives up when it has waited for longer than it has worked, by a quarter of one unit's time** | Chosen. Boxes poll and have a clock anyway. The more is done, the longer they hold on. |

The window then goes to half as many units. Those that come free first are the ones that have cores. A chain that a window needs for its size never gives up so, since one unit would be worse.

Giving up alone would waste the start of every window. So `ChainLimit` narrows later chains by a quarter when two stalls come within 32 windows, and widens them after 64 without one.
In a pool that polls, spare units must also stop racing for boxes, or none ever sleeps and frees its core.

## Results

One d=51 window at 0.1%, in µs a round, beside busy loops. The Zen 3's 32 threads behave like 16 cores. Each figure is one run.

| | Median | p99 | One unit's median | Mean units |
|---|---|---|---|---|
| 3 units, the pool and 1 loop on 4 shared Zen 5 cores: 0.4.0 | 18.1, 13.4 | 70, 40 | 2.7, 3.3 | 3 |
| Now | 1.7, 2.3 | 19, 10 | 2.4, 3.2 | 2.2, 1.7 |
| 19 units and 5 loops on the Zen 3: 0.4.0 | 1.18, 1.18, 1.16 | 1.8, 2.5, 2.0 | 5.2 | 19 |
| Now | 1.14, 1.10, 1.07 | 1.8, 1.8, 1.5 | 4.9 | 19 |
| 19 units and 12 loops: 0.4.0 | 1.20, 1.20, 1.22 | 26.5, 2.5, 3.4 | 5.2 | 19 |
| Now | 1.18, 1.17, 1.14 | 2.2, 1.7, 1.8 | 4.9 | 19 |
| 30 units and 5 loops, on a host that took cores too: now | 1.26, 1.47, 1.32 | 7.5, 7.9, 7.9 | About 5 | 20, 16, 21 |

**Wrong guess:** that a sixth of the cores would show the problem. The chain and five loops fit on 32 threads, so 0.4.0 did well there too. It takes more threads than cores.
There the median is cured, but **the p99 is still 1.5 to 8 times one unit's median.** We think that those are windows whose pool or only unit lost its own core, but didn't trace them.

Under the whole night, on a machine that it fills, 3.7 to 3.8% of the defects were on grids, and 5.1 to 5.3% with no giving up. The units took 72.8, 74.0 and 72.7 ns a defect, against 74.9, 77.5 and 72.0.
The p99 lag was 15.9, 16.3 and 15.7 ms, against 16.6, 26.9 and 15.6. The host took cores during the first two turns, and the quiet one shows no difference.

## Whole cores

A unit also leaves a physical core that another has, if `/sys` shows a free one. No machine of ours shows its siblings, so that is tested with made-up ones, and **its gain is not measured.**
