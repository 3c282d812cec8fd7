# `recover` took a fork's revisions for proof of deletion

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** `Catalog::deleted` judged an id by its number, also one that another history gave out. A node that
returned intact after a recovery from a fork deleted its streams and jobs. `a_stream_opened_after_a_second_restore_is_kept` showed
the same for two recoveries from one backup. Since a recovery's base grows with the clock, that script fails only if the first
history's revisions reach the second's.

**Fix:** A catalog proves a deletion only for ids of its own history. A journal's label has the mark of the term that created the
stream. A recovery keeps the marks that it used to clear, and those of streams that it merges in. A node's memory of jobs is
compared in the same way. A journal's stream
whose id the catalog has placed elsewhere for another stream is now kept aside.

**Test:** `Rebuild.ProvesNoDeletionOfAnIdThatAnotherHistoryGaveOut`, `Rebuild.KeepsTheStreamsOfASecondRecoveryFromOneBackup`,
`JobMemory.ARecoveryFromAForkDeletesNothing`, `test_an_absent_node_keeps_its_streams_through_the_recovery_of_a_fork`.
The three unit tests fail if no history is taken to have parted.

**Cost:** The lineage has two more fields, and a label has one. Each stream's state is saved once more after the upgrade. A node
of 0.2.0 drops the lineage's fields when it rewrites them, and the old rule then holds. The first design had a returning node save
the ids past the fork in a file; the label needs no step at the return, and covers streams that no saved catalog has.

**Left open:** A history that has changed leaders 32 times, with a write each time, has forgotten where it forked. If both
histories gave one id to two streams, only one can be served, and the other's rounds stay in `journal/aside-*`.
