# `explain` drew shots that nobody had counted

**Found by** two models that wrote none of the code, testing sweeps and upgrades.

| How it showed | Cause | Fix |
|---|---|---|
| Shot 111 of a stream that had 50, once the clock was taken out of the workload | It asked the workload as it is now whether a run had streams. | `run.json` lists each run's entries. For older runs it reads the run's own copy of the workload, with the files beside the original. |
| In a job's directory that 0.2.0 had fetched, a shot of the wrong run | That release kept only totals, which are credited to the first run. A fetch after a restore may credit the last. | Up to each of a job's runs, the directory's errors must be that run's report's. Otherwise it asks for a new fetch. |

A postselected point of a run with `--cluster` is now explained, since the list shows that it was unlogged.

**Tests.** `test_it_goes_by_what_each_run_did_and_not_by_the_workload_as_it_is`, and the two after it.

**Cost.** `run.json` grows by about 140 bytes for each entry of each run. A job's directory needs its earlier reports.
