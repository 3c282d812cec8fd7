# A job counted the shots that it went on from twice

**Found by** reading `Tallies::take_count` beside `PriorRuns::write_to`. No release had it.

**How it showed.** A job goes on from a directory, and is fetched. A restore then leaves its first run with fewer shots, and it is extended. The second fetch after that wrote 400 shots and 60 errors, where the job had 300 and 41.

**Cause.** If the job's total can't include what the directory has, `take_count` empties all of the point's labels, and gives the total to the latest run. The next fetch saw that the prior runs lacked their shots, and added them.

**Fix.** The prior runs get their shots back at once, from the latest run. So their labels also stay true to copies of the earlier directory.

**Test.** `test_earlier_shots_count_once_though_a_restore_has_changed_a_run`. It edits the fetched tallies, and restores no real cluster.

## Two smaller faults beside it

| Fault | Fix |
|---|---|
| A fetch into a new directory first wrote empty tallies. Kills at 14 of its 28 renames left them there, and so did a limit on files' sizes. By its choice of the newest tallies, `examples/slurm.sh` would have gone on from nothing. | No tallies are written before they have the prior shots. |
| `explain` wanted the report of each job's run but the last. A new directory lacks the prior runs' reports, so it refused every failure, and advised a new directory. | It needs none where one job's runs end and another's begin. It still refuses in a new directory if an earlier job had several runs. |

Both have tests in `tests/job/test_job_after_results.py`.

## `recover` compared unlike counts

A result includes the prior shots, and a running first run's progress doesn't. So a history that had ended the run beat one that was still counting and had more.
The run's record now has `prior_shots`, which `note_counts` adds. Reading them from the plan would have failed on a node that lacks it.
`recover_keeps_the_count_of_a_job_that_went_on_from_results` is the test.
