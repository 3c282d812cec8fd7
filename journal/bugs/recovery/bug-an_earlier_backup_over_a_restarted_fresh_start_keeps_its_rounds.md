# A backup still wasn't refused over a fresh start that had been restarted

**Found by:** a model that wrote none of the code, testing [that refusal](bug-a_backup_over_a_longer_fresh_start_is_refused.md).

**How it showed, and why:** The nodes started, and the backup's shots were missing. A run's first frame can hold two stamps. Replay noted both before it applied the first, which then seemed to go back.

**Fix:** It notes stamps ahead only in the frames that it skips. That costs nothing.

**Tests:** The script, and `JournalTest.RefusesABackupOverAFreshStartThatRanForLonger`, whose frames now hold two stamps.
