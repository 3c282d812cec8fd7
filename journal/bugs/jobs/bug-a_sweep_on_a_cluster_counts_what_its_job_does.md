# Several streams drew other shots than their job

**Found by** a model that wrote none of the code, following the manual. With one seed, `count = 2` and no rate, `sweep --cluster` counted 338 errors, and the job 354. Both were fair samples.

**Cause.** Each stream had a noise key of its own. The job runs that point unlogged, with the first stream's.

**Fix.** Where a point is logged only because of `--cluster`, each stream takes the first one's noise from where the shares of `max_shots` before it end. Its stored place says so, so failed shots can be drawn again. Jobs and clocked streams keep their noise.

**Rejected.** One stream would take away the load that `count` asks for.

**Test.** `tests/bugs/fixed/a_sweep_on_a_cluster_counts_what_its_job_does.py`, and `test_streams_without_a_clock_have_the_failed_shots_of_an_unlogged_point`.
`test_a_seed_repeats_a_point_whatever_its_streams_speeds` then failed, since only one of its two sweeps needed the log. Both were made to ask for it, which hid that `start_s` now changed a seed's counts: 1,196 errors for 1,206.

**Second fix.** Points that are logged only for `start_s`, `stop_s` or `consumer_stall` are dealt too, in sweeps and in jobs. The test has its first form again, beside the logged one, and fails with 0.4.0. `test_a_late_start_changes_no_count` does the same for a job.
Generators must agree on a stream's noise, so a job's plan lists its dealt points, and does so only once every node can read that. Dealing clocked points too would have changed the counts of every stored night's seed, and wasn't done.

**Cost.** Such a sweep counts other shots than under earlier releases with its seed, and other shots than it would with a clock, as a local sweep does.
A stream whose shot is sealed, after a minute's silence, runs that many rounds into the next one's noise. So for each seal, two shots can share some random numbers, at other rounds.
