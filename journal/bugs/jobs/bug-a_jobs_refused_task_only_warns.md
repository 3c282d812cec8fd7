# A job's `wait` raised for one refused task

**Found by** a model that wrote none of the code, testing clients and results. `submit(...).wait().estimates()` raised, where the manual promises a warning.

**Cause.** Only `collect` and `estimate` had [that rule](../splitting/bug-one_refused_task_costs_no_other_its_estimate.md).

**Fix.** If a job failed by a point, `wait` fetches its report and applies the same rule. Its state stays `failed`.

**Test.** `test_a_jobs_refused_task_only_warns`. The finder's script passes too, but took 82 s.

**Cost.** One more fetch. A program that caught the error must look for `None`.
