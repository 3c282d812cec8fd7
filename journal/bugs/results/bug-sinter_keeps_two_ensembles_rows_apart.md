# sinter added up two versions of `ensemble`

**Found by** a model that wrote none of the code, testing clients and results. A resumed `sinter collect` had 444 errors in 80,000 shots, for 214.

**Cause.** The rule changed for far backers, and only a sweep's rows got a new name. sinter's is chosen before any model is seen.

**Fix.** There is `seamgrid-ensemble-6`. The old name takes only the models whose counts haven't changed, so other users' files go on. Dropping it would have broken those.

**What remains.** 0.3.0 changed Floquet codes under all the `-2` names. Refusing those now would stop its users' programs, and their sound files. So a file of sinter's from before it mustn't be resumed.
A sweep's bare rows have the same limit (`tests/bugs/fixed/bare_floquet_rows_of_two_releases_stay_apart.py`).

**Test.** `test_sinter_gets_other_counts_only_under_another_name`.

**Cost.** Users of such models must change the name.
