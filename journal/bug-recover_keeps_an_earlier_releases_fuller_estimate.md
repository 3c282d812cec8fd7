# `recover` drops 0.3.0's fuller estimate

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to jobs.

It kept 28 runs of splitting, and dropped 4,361.

**Cause, as read.** The record of a run that 0.3.0 ended counts no runs of splitting. A fix must read the result itself.

**Test.** `tests/bugs/open/recover_keeps_an_earlier_releases_fuller_estimate.py`.
