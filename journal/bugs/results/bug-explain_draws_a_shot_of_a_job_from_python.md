# `explain` lacked the files of a job's tasks

**Found by** a model that wrote none of the code, testing clients and results. It asked for a file that `submit` had deleted.

**Cause.** Only `collect` kept its tasks beside their results.

**Fix.** The `Job` holds them, and `fetch` writes them under `tasks/`. `explain` looks there if the workload has gone, which also serves a directory that was moved. Any other fetch still needs `save_failures`.

**Test.** `test_a_job_of_tasks_can_be_explained`.

**Cost.** A second copy of the circuits in memory.
