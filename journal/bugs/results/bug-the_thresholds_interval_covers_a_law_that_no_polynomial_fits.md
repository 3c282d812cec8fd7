# A threshold's 95% interval covered as little as 80%

**Found by:** the simulations in [analysis.md](../../decisions/analysis.md).

**How it showed, and why:** Where the rates follow no polynomial, the outer points pull the crossing aside. The interval was widened by the
misfit, as if that were noise, but a bias can be larger than the misfit that it leaves.

**Fix:** The crossing is also fitted through two points a side, and the interval covers both fits'. Five laws, four sets of noises and 10⁴ to 10⁷ shots
then gave 94% in the worst of 80 cells of 200 draws, and at least 96% in the others. Before, with 120 draws, five such cells had 80 to 88%.

**Test:** `test_the_thresholds_interval_covers_a_law_that_no_polynomial_fits`.

**Cost:** With more than four noises, intervals are 10 to 30% wider where the polynomial fits. Where it doesn't, they were up to twelve times as wide. The value is as before.
