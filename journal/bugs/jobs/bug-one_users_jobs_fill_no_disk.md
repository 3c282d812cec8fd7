# One user's queued jobs filled every disk

**Found by:** a model that wrote none of the code, testing the guards.

**How it showed, and why:** Only `--model_mib` bounded jobs' files.

**Fix:** A node takes a user's uploads up to a quarter of the room that all else leaves beyond its reserve. It fetches no models
into the reserve, and says so.

**Test:** `test_one_users_jobs_take_no_disks_reserve` in `tests/job/test_job_files.py`.

**Cost:** `submit` needs a majority of disks with over 512 MiB free.
