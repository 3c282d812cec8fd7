# New disks in turn lost finished jobs

**Found by:** a model that wrote none of the code, testing upgrades and a cluster's life.

**How it showed, and why:** A wiped node was `serving`, and the next `safe_to_stop`, while it was still fetching jobs' files. The
fetching reported to nobody.

**Fix:** A node counts the pieces that it lacks in its status, from before its first look, and is `catching_up` until it has them.
A piece that no node that is up has stops counting, and is a `problem`: otherwise a dead machine could never be replaced. A run
whose files every member lacks fails.

**Test:** `test_a_node_that_lacks_a_jobs_files_holds_back_the_others` and
`test_a_run_whose_files_no_node_has_fails_and_the_nodes_serve` in `tests/job/test_job_files.py`.

**Cost:** A node is `catching_up` for longer, also when a new job's models take over 10 s to spread. Fields are appended to its
report.
