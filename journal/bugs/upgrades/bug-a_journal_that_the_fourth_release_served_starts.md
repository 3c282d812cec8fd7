# A mixed journal that 0.3.0 had gone on from was refused

**Found by:** a model that wrote none of the code, testing [that refusal](../recovery/bug-a_backup_over_a_fresh_start_keeps_its_rounds.md).

**How it showed, and why:** The mixture stays until its segments are freed. The upgraded node wouldn't start, and its advice would have lost all that was saved since.

**Fix:** It refuses only if the last stamp isn't the newest, so that no node has written since. Otherwise it frees those segments.

**What failed:** Asking whether the last segment is a copy. A tester got past that with `cp -r`, and tripped it with `chmod`.

**Test:** `JournalTest.RefusesTheFilesOfTwoJournalsAndRemovesNone`.

**Cost:** At first it [missed a fresh start that has more frames](../recovery/bug-a_backup_over_a_longer_fresh_start_is_refused.md) than the backup.
