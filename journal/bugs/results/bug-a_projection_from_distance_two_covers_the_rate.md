# A projection from distance 2 missed

**Found by:** a model that wrote none of the code, testing sweeps.

**How it showed:** Distances 2 to 4 projected at most 2.2e-6 at distance 12, where 2.8e-5 is counted.

**Cause:** Distance 2 corrects no error, and follows no such law.

**Fix:** Modules of distance 2 are in no projection and no measured distance. Λ still describes all the distances that were run.

**Test:** `tests/results/test_analysis_claims.py`: `test_distance_two_is_in_no_projection`.

**Cost:** A sweep of distances 2 to 4 projects nothing.
