# A stuck job read as if it had kept up

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed:** A job was cancelled 300,000 rounds behind, and its report had none due that weren't delivered, and none refused. A stream that no generator could feed had a backlog of 0.

**Cause:** A stream's figures travel in its cursor, which was saved only when it moved. The lead summed only what generators said of the streams that they fed.

**Fix:** A stream whose clock goes on saves its cursor each second, though it hasn't moved. For a stream without a generator, the lead and the report take its clock less its cursor.
That allows for a cursor's age, and so is up to 2.5 s of rounds too low.

**Tests:** The first two of `test_job_figures.py`.

**Cost:** A stream whose windows take over a second now saves a cursor every second, as others do.
