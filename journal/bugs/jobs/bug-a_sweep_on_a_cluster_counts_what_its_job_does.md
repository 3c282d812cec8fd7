# Several streams drew other shots than their job

**Found by** a model that wrote none of the code, following the manual. With one seed, `count = 2` and no rate, `sweep --cluster` counted 338 errors, and the job 354. Both were fair samples.

**Cause.** Each stream had a noise key of its own. The job runs that point unlogged, with the first stream's.

**Fix.** Where a point is logged only because of `--cluster`, each stream takes the first one's noise from where the shares of `max_shots` before it end. Its stored place says so, so failed shots can be drawn again. Jobs and clocked streams keep their noise.

**Rejected.** One stream would take away the load that `count` asks for.

**Test.** `tests/bugs/fixed/a_sweep_on_a_cluster_counts_what_its_job_does.py`, and `test_streams_without_a_clock_have_the_failed_shots_of_an_unlogged_point`.
`test_a_seed_repeats_a_point_whatever_its_streams_speeds` then failed, since only one of its two sweeps needed the log. Both now ask for it, and draw what they drew before.

**Cost.** Such a sweep counts other shots than under earlier releases with its seed, and other shots than it would with a clock, as a local sweep does.
A stream whose shot is sealed, after a minute's silence, runs that many rounds into the next one's noise. So for each seal, two shots can share some random numbers, at other rounds.
