# A requeued allocation moved the user's files away

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** With the workload in the results' directory, the second try found no workload.

**Cause:** The script moved the whole directory aside.

**Fix:** It moves only the files that a fetch writes, and `run.json` last, so an interrupted move goes on.

**Test:** `tests/job/test_slurm.py`: `test_slurm_starts_afresh_among_the_users_files`.

**Cost:** The first try's copy of the workload stays where it was.
