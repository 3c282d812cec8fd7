# A job's damaged result was never mended

**Found by:** a model that wrote none of the code, testing earlier testers' leads.

**How it showed, and why:** A piece was checked only when read, so copies could rot one by one.

**Fix:** Every node scrubs its pieces at 1 MiB/s. One that fails any read is renamed, fetched again, and taken back if it proves
sound.

**Test:** `test_a_damaged_piece_is_mended_unasked` in `tests/job/test_job_files.py`.

**Cost:** Up to 1 MiB/s of reading and hashing on each node. The reads go through the page cache.
