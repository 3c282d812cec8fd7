# One dead check cost `ensemble` all of its gain

**Found by:** two models that wrote none of the code, testing the fixes to dead checks. [One of those](bug-a_long_dead_check_costs_no_distance.md) caused it.

**How it showed, and why:** Two modules with one dead check made 399 errors, where 0.3.0 makes 306. Such a model had no trials at all, since along the check they had made more errors than `accurate`.

**Fix:** It has its trials again, but they have no votes. Union-find shuns the free path, so its votes went to the wrong class. The costs that splicing compares are right, and now decide alone.

| Errors at one or two dead checks | `accurate` | With votes | No trials that free a dead edge | No votes |
|---|---|---|---|---|
| Two modules, d=9, dead in a corner | about 399 | 306 | 305 | 280 |
| The same, beside the seam | about 400 | 308 | 395 | 280 |
| Repetition code, d=7, 100 rounds | 134 | 182 | 134 | 128 |
| Surface code, d=5, 100 rounds | 242 | 330 | 242 | 199 |
| The same, 1,000 rounds | 9 | 25 | 9 | 11 |

On 17 more circuits it made from 28% fewer errors than `accurate` to 6% more, which was 38 for 36.

**What failed:** Our first fix was the third column. It left the bug wherever the check lies beside the seam, as the second tester showed.

**Test:** The script, `a_dead_check_at_the_seam_costs_ensemble_none_of_its_gain`, and `tests/decode/test_ensemble_dead_checks.py`, which compares the edges with the reference's.

**Cost:** `ensemble` runs its trials in such models again, and takes their time.
