# `Job.wait` misjudged a job with several runs

**Found by** a model that followed a tester's lead on `job extend`.

**How it showed.** A run failed because its stream was deleted. The run that was queued behind it had one refused task, and `wait` only warned. With the refused task in the first run and none in the second, it raised.

**Cause.** It judged only the last run. A run's own failure takes the place of one that it inherits.

**Fix.** It judges each of the failed runs at the job's end by its own report.

**Tests.** The two of `tests/job/test_job_waits_in_python.py`, which failed before.

**Cost.** The record doesn't say whether a run was queued before the last one failed. So an extension with a refused task also raises if it follows an older failure directly.
A job that 0.3.0 submitted still raises for a refused task, as it did then.
