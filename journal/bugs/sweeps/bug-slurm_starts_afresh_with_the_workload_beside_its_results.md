# A requeued allocation moved the user's files away

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** With the workload in the results' directory, the second try found no workload.

**Cause:** The script moved the whole directory aside.

**Fix:** At first it moved only the files that a fetch writes. Now it moves none, since [the next job goes on from them](../../decisions/slurm.md).

**Test:** `tests/job/test_slurm.py`: `test_slurm_starts_again_among_the_users_files`.
