# A copy of the journal stays if its node restarts before the absent nodes return

**Open, and no fix has been built.** Its authors found it by reading. It costs only room, until the operator deletes `journal/aside-*`.

**Cause:** Whom the copy awaits, and that it is only provisional, are kept in memory.

**The fix to try:** Save both, with the copy's name, in the journal's node record. Any other reason to keep that run's copy, a bad block included, must clear them in the same frame, or the fix would delete the only copy of some rounds.

**Test:** `tests/bugs/open/a_restart_leaves_no_needless_copy_of_the_journal.py`.
