# A job whose stream was closed ended `done`

**Found by:** a model that wrote none of the code, testing earlier testers' leads.

**How it showed, and why:** The next generator took the closing entry, or a stranger's seal, for the planned end.

**Fix:** It fails the stream unless the plan could have left it so: only the end of the run's time seals a shot, and nothing
closes one.

**Test:** `NextGenerator.FailsAStreamThatSomeoneHasClosed` and `FailsAStreamWhoseShotSomeoneHasSealed`.

**Cost:** None known.
