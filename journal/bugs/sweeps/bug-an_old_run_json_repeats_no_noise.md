# An older `run.json` repeated a run's noise

**Found by** a model that wrote none of the code, following up leads. With a fixed seed and the first run's `run.json` put back, the third run counted the second's shots again.

**Cause.** A run's number, which picks its noise, came from that file alone.

**Fix.** A sweep refuses a directory whose tallies have had that number, as it does one without `run.json`. Estimates have no labels, so the tallies also keep the last run's number, under an optional key.
Going on with a higher number was the alternative. But the lost record is what `explain` counts by, and what tells `analyze` that two directories share a seed.

**What remains.** A directory that has only estimates of 0.3.0 shows no run's number.

**Test.** `test_an_older_list_of_runs_is_refused`. **Cost.** Such a directory can be analyzed, but not extended.
