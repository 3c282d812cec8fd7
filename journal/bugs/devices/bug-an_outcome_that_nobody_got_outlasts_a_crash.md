# A crash lost outcomes that nobody had been given

**Found by:** a model that wrote none of the code, following other testers' leads.

**How it showed, and why:** A run asked for `outcome(1)` and was killed. The outcome of observable 0, which that call had read past, was then in no update, and `outcome(0)` said that no block includes it.
Each read confirms the update before, and the outcomes were kept only in a Python object. For the same reason, a run that was killed while it waited for an outcome couldn't ask for it again (`a_restarted_run_gets_its_outcome`).

**Fix:** The cursor keeps each observable's latest outcome, and the notes say which later blocks are unread. `ProgramRun::outcome` answers from those two, and Python keeps nothing. See [the design](../../decisions/device-state.md).

**Test:** `test_outcomes_outlast_their_run_whether_or_not_they_were_read` in `tests/devices/test_device_reopening.py`, seen failing without the fix.

**Cost:** Three bits for each observable in a cursor. c689fd7a refuses a program's stream once this release has confirmed in it. Its own cursors open, but have the outcomes of only their last few rounds.
