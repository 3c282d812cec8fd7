# A new version number would have failed every running job

**Found by:** a model that wrote none of the code, reading the upgrade from 0.2.0.

**How it showed, and why:** A generator ran only plans that named its own version, so jobs outlived the upgrade only while that stayed 0.2.0.

**Fix:** A plan names a format, `kJobFormat`, which stays "0.2.0" while devices are stored, drawn and decoded as they were. A change to the generator's or the rule's version
doesn't compile until jobs are seen to. New defaults can't mix experiments: a plan holds its models, and a point's id covers the model and the windows. 0.2.0 refuses the
plans that it would run otherwise, which are those with rivals or joint stop rules.

**Test:** `JobPlan.OfTheSecondReleaseRunsWhateverThisProgramsVersion` and `test_its_jobs_end_with_their_exact_counts`. Without the fix, they fail only in a build with another number, so `src/job` is compiled without the version: undoing the fix no longer builds.

**Cost:** None.
