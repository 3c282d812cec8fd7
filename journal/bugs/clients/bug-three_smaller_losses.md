# Three losses that were listed as by design

**Found by:** the authors, who listed them as limits. The argument for each was checked again.

| Loss | Can it be prevented? | What is kept, and who is told | Test |
|---|---|---|---|
| A cluster of one node, on an old copy of its directory, has shorter streams. | No. The copy is what a power loss at that moment would have left, and nothing else has the rounds, or knows of them. | Clients that are open, and wrote or read the lost rounds, get an error. | `test_a_consumer_that_read_what_a_restore_took_skips_no_new_round`, now with one node too |
| Another cluster's journal, or a stream's other history, is moved to `aside-*`. | Nothing is deleted. Serving it would give one stream another's rounds. | The files stay as they were, and the node's log names the folder. | `Restore.TheHistoryThatIsGivenUpIsKeptAside` |
| A killed sweep lacks the failed shots that came after its last save and before a stream's last 84. Their errors are counted. | Not with 4 KB in a cursor, short of holding the cursor back, which would give up counted shots for examples. | This was silent. The next run now says how many are missing. | `KilledRun.FailedShotsThatNoCursorCouldHoldAreReported` |

The first test fails on 0.2.0, with one node and with three. The other two fail with the copy, or the warning, taken out.

**Not detected:** One node whose `journal` alone is put back, beside a newer `control`. The catalog's folder could hold the journal's stamp. That wasn't built.

The third verdict was wrong: those shots are now [drawn again from the seed](../results/bug-a_full_disk_destroys_no_saved_failed_shots.md).
