# The Slurm script deleted results that it hadn't fetched

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** The results' disk was full for 10 s as the job ended. Three fetches failed within a second, and the script removed the nodes'
directories.

**Cause:** It retried without a pause, took any three failures for the end, and deleted the journals on every exit.

**Fix:** While the cluster answers, it ends only once the job has ended and a fetch has succeeded. A fetch that the results' directory refuses goes to
`spare/` beside the logs. The journals stay if the last fetch failed in both. That is marked by removing a file, which a full disk allows. The job's
state comes from `job show`, since `job wait` also fails when the log's disk is full.

**Test:** `tests/job/test_slurm.py`: `test_slurm_waits_for_a_full_disk`, `test_slurm_keeps_the_results_that_their_directory_refuses` and
`test_slurm_deletes_no_journal_whose_results_werent_fetched`, under stand-ins for Slurm.

**Cost:** While both places stay full, the allocation is held until its time limit.
