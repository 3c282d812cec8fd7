# One dead check cost `ensemble` all of its gain

**Found by:** a model that wrote none of the code, testing the fixes to dead checks. [One of those](bug-a_long_dead_check_costs_no_distance.md) caused it.

**How it showed, and why:** Two modules with one dead check in a corner made 399 errors, where 0.3.0 makes 306. Such a model had no trials at all, not even along a seam far from the check.

**Fix:** Only a region that would free a nearly free edge has none. Half of a dead check's edges are in any result, so that finds the regions along it. The script gives 305.
On eight repetition and surface codes whose logical errors run along the check, `ensemble` still makes just the errors of `accurate`.

**What was weighed:** Trials everywhere give 306 too. On ten other circuits they made from a quarter fewer errors than `accurate` to 46% more, and we had once seen 101 for 41.

**Test:** The script, and `tests/test_ensemble_dead_checks.py`, which compares the edges with the reference's.

**Cost:** `ensemble` takes its usual time in such models again.
