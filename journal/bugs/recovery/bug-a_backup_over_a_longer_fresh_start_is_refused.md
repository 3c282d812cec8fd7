# An earlier release's backup wasn't refused over a fresh start that had run for longer

**Found by:** its authors, as the cost of [letting a served mixture start](../upgrades/bug-a_journal_that_the_fourth_release_served_starts.md).

**How it showed, and why:** The fresh journal had the last frame, and so the newest stamp. That passed for a node having gone on from the mixture, and the backup's frames were skipped or overlaid.

**Fix:** A mixture starts only if its stamps go back after the last frame that both journals have, and then pass the newest. Only a node that went on from the backup leaves that.

**What failed:** Looking from the last place where the frames' numbers fall. Two segments may overlap by just one frame, and 6 of the test's 40 mixtures got through.

**Test:** `JournalTest.RefusesABackupOverAFreshStartThatRanForLonger`.

**Cost:** A node of an earlier release that went on from the fresh journal of such a mixture is refused at its upgrade. Its cluster has other nodes, or the journal would have been foreign, and they fill its emptied directory.
