# A tiny job kept 16 others stuck on each other

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

[A fix](bug-a_job_that_no_longer_fits_fails_beside_idle_streams.md) let a run that fits alone wait for any run that goes on, though that one's end would free next to nothing.
It now waits only if such runs and the streams outside jobs take the whole bound. No cost is known. The script is in `tests/bugs/fixed`.
