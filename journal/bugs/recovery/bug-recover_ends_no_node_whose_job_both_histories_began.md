# `recover` aborted the nodes of a job that both histories had begun

**Found by:** a model that wrote none of the code, testing [the fix for streams with one id](bug-recover_keeps_two_streams_of_one_id.md), which caused it.

**How it showed, and why:** That fix took one of each two streams out of the run. Running nodes keep their accounts by run, and a check failed. It also chose by id, so the job could fall back to the shorter history.

**Fix:** A node starts again if a recovery changes the run of a stream that it knows. The stream with most acknowledged rounds stays, under a new id if it needs one to be the higher.

**Tests:** `tests/bugs/fixed/recover_ends_no_node_whose_job_both_histories_began.py`, and `Rebuild.LeavesARunOneStreamForEachOfItsPlaces`. It costs one restart in such a recovery.
