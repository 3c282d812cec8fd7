# A measured distance ignored a floor

**Found by:** a model that wrote none of the code, testing rare errors.

**How it showed:** With a floor of 6e-13, measured at d = 17 and 21, the distance for 1e-12 was "16.0 (15.7 to 16.2), measured". 11 suffices.

**Cause:** The law was fitted to the two distances around the rate, and two points can't misfit.

**Fix:** The interval is their whole span, unless the law also fits a third distance. It then covers both fits. If the third is a smaller one, a floor
may still hold up the last rate, so the interval also reaches down to where the two smaller ones point.

**Test:** `tests/results/test_analysis_claims.py`: `test_a_measured_distance_covers_the_truth_above_any_floor`, on random floors and precisions.

**Cost:** Wider intervals, above all with only two distances.
