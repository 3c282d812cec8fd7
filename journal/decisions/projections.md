# Intervals for distances that weren't run

## The problem

A projection extended Λ's straight line, and its interval covered only the counting of shots. At a 10% seam, d = 7 to 15 gave 107 (100 to 115) as the
distance for 10⁻¹², and d = 35 and 51 gave 138 (129 to 150). Neither fit was marked poor. Rates per round bend, nearly always to the side that makes
a line hopeful.

## What the rates follow

We swept seven families from d = 3 up to 35, with up to 3,000 errors a point. For each two neighbouring distances, this is the power k with which
A d^k / Λ^(d/2) also meets the farthest well-measured point. Values with a standard error over 0.45 are left out.

| Family | k |
|---|---|
| Seams of 8%, 10% and 12.5% | −0.5 to −1.2 |
| A 6% seam, 0.3% noise, `plain`, 60 rounds | −0.3 to −1.7 (±0.35) |
| X basis, across a seam | −0.75 to −1.0 |
| One module at 0.65% | −0.2 to −1.35 (±0.4) |
| One module at 0.4% | −0.2 to +0.2 |
| Majority vote, exact | −0.3 to −0.4 |

At the threshold a shot of 3d rounds has a fixed rate, which is k = −1. Far below it, the number of shortest paths gives a positive k.

## Options

| Option | Verdict |
|---|---|
| Fit rates per shot, which is k = −1 | Missed d = 51 by 1.7 times on the safe side, and is far off for one module. |
| Fit k too | It takes three distances and drifts with them, so its interval shrinks around the wrong value as shots are added. Not built. |
| Print no projection | Sound, but users would draw the hopeful line themselves. |
| **Cover every k from −1.5 to 1** | Chosen. The value is that of −0.5. Per shot of unknown length, k goes up to 2. |

Only the three largest measured distances are used, with any larger ones that saw few errors. Nothing is printed if no k fits them, or if under some k
the rate doesn't surely fall.

## Evidence

Each two, three or four distances of a family projected each measured distance at least 1.4 times their largest. The projections share their data, so
they are far from independent. The old interval counts as right if it even touches the measured one, and the new only if it holds the measured value.

| Sweeps | The line, where not marked poor | Now | Median ratio of the new interval's ends |
|---|---|---|---|
| The seven above | 154 of 532 | 669 of 669 | 6.5 |
| Seven others, run after them and unseen until the range was fixed | 136 of 588 | 1,141 of 1,148 | 7.7 |
| Five more, run after the last change: other modules, `accurate`, a 4% seam | 221 of 351 | 400 of 403 | 4.5 |

The second set had Stim's repetition, unrotated and phenomenological circuits, an 11% seam up to d = 51, teleported seams, even distances and 2×2 modules.
**A wrong guess:** that the parity of the code's distance tells which points follow one law. All seven misses were of 2×2 modules, whose code always has an even distance,
while odd and even modules differ. Going by the module's parity made it 1,163 of 1,163, and the third set was run to check that.
Its three misses are one fit, from d = 4 and 6 to d = 9, by 6%. `analyze` prints no distance of the other parity.

The price is width. At a 10% seam, d = 21 to 35 now give 135 (115 to 158) for 10⁻¹². No sweep reached that rate, so the distances for it are checked only against
exact and made-up laws, in `tests/results/test_analysis.py`. No projection can see a floor, or a second way to fail, that lies below every measured rate.
