# One machine and one window, beside 0.4.0

All runs are on a quiet virtual Zen 3 whose 32 threads behave like 16 cores. It doesn't show which threads share a core. Programs took shuffled turns, with no warm-up. No round was wrong, missing or refused.
0.4.0 is c5f07634. The turns with it were of 3b6e8e3f and edfb435f, and the other runs of 4eeac33d. The three have the same pool and kernel.

## One window

`bench distance --windows 256`. **The time isn't flat, and is within 6% of 0.4.0's.** The ranges overlap everywhere.

| | 0.1% | 0.3% | 0.5% | Target |
|---|---|---|---|---|
| d=51 over d=15, in each of three runs | 1.23, 1.39, 1.22 | 1.32, 1.42, 1.36 | 1.55, 1.49, 1.63 | 1.1, 1.25, 1.5 |
| d=39 over d=15, in those | 1.12, 1.35, 1.14 | 1.20, 1.08, 1.14 | 1.23, 1.23, 1.28 | 1, 1, none |
| d=51 over 0.4.0's: medians of [7 turns, and of 15 or 5 more](../decisions/direct-path.md#the-slots-are-gone-again) | 1.05, 1.01 | 1.03, 1.00 | 0.94 | 0.9 |
| d=39 over 0.4.0's: medians of 5 turns | 0.94 | 0.96 | | |
| d=15 in µs a round, 0.4.0's and ours: medians of 12, 12 and 7 turns | 0.89, 0.88 | 1.54, 1.54 | 2.55, 2.48 | No slower |

The first two rows are of each run's mean window, and the others of its median one.

The benchmark times d=15 twice, as a grid of one and as one unit. The first is sometimes 1.3 to 1.5 times as slow for a whole run: in 5 of our 31 turns, and 3 of 0.4.0's. We didn't trace that.
It would flatter the ratios, and did come in two of the three runs at 0.3%. So the first two rows and the manual's plot divide by the second.

## Beside five busy loops

A d=51 window in µs a round, in five runs. The targets were a median of half one unit's time, and a p99 of 1.5 times it. Both hold in every run. In the first at 0.1%, one unit was slow too: that p99 is 1.6 times its usual time.

| | Median | p99 | One unit, in the same run |
|---|---|---|---|
| 0.1% | 1.46, 1.22, 1.12, 1.14, 1.17 | 8.0, 4.5, 1.6, 1.6, 1.9 | 6.5, 4.9, 4.9, 4.8, 4.9 |
| 0.5% | 4.50, 3.97, 3.85, 4.00, 3.84 | 9.8, 9.9, 6.6, 7.1, 5.3 | 30.3, 30.6, 30.9, 32.6, 29.6 |

## The night

All 400 streams for 10 s, on three new nodes of ten units. The units' CPU time is from `/proc`, from the start of the clocks.

| | 0.4.0 | Now |
|---|---|---|
| Units' ns a defect | 76.2, 83.2, 77.5, 80.0, 78.3 | 72.7, 73.0, 68.9, 69.9, 70.8 |
| Nodes' ns a defect, with their units | 92.6, 100.5, 93.7, 96.9, 94.5 | 88.2, 88.3, 83.4, 84.6, 85.5 |
| Median lag, ms | 7.5, 8.3, 7.5, 7.8, 7.5 | 8.1, 8.0, 7.8, 7.8, 7.8 |
| p99 lag, ms | 15.2, 16.8, 15.2, 15.6, 15.3 | 16.3, 16.1, 16.0, 15.7, 15.7 |
| The worst stream's p99, ms | 27, 33, 30, 28, 36 | 33, 32, 35, 35, 33 |

The target was 0.9 of the units' time, with no more lag. The medians' ratio is 0.904, and the turns' are 0.87 to 0.95. **The lag is a little higher:** by 0.3 ms at the median, and 0.7 at the p99.
One earlier turn, on another host, took 80.5 and 69.7 ns, with a p99 of 16.0 and 15.7 ms.

## Wide windows and the hardware clock

`hardware-clock` had a p99 of 9.7, 8.4, 10.5, 11.1 and 9.3 ms in runs of 30 s, so **three of five meet the 10 ms.** It follows the acknowledgements' p99, which was 5.6, 4.9, 6.0, 6.7 and 5.5. One run of 10 s on another host had 13.2.

**`wide-night` doesn't hold.** In three runs of 45 s, 6, 7 and 4 of its 120 streams missed, the worst with a p99 of 77, 76 and 74 ms. We listed 16 of those 17, and 13 were late only at [the stop](../decisions/legs.md#what-a-stop-leaves).
One run of 20 s on another host had 13 misses, the worst at 254 ms. Five of its worst six were late only in about the fourth second, which we didn't trace.
The whole 300 s weren't run again. On an earlier build they had 8 misses.
