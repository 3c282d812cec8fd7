# After `recover`, the catalog was behind the journals

**Found by:** a model that wrote none of the code, testing the leads that others had left.

**How it showed, and why:** A rebuilt catalog kept a stream's placement from before a move that absent nodes had made. Their
journals ignored it, nothing reported the difference, and a later replacement dropped the real copies.
`recover_agrees_with_a_move_that_it_missed` shows the same.

**Fix:** A node reports each stream whose journal has a placement that the catalog has passed without recording. `recover` then
has work to do, and takes the latest placement from any copy or journal. Until then the replica takes no later placement, and
remembers that through restarts. `recover` undoes a move that has begun from the wrong replicas.

**Test:** `Rebuild.TakesAStreamsLatestMoveFromAJournal`, `MissedMove.*`,
`Recovery.TakesAMoveThatTheLastOneMissedAndUndoesOneThatBeganWithoutIt`.

**Cost:** A stream's state in the journal has one more field. A stream that starts to move from the wrong replicas waits for
`recover`.

A replica that was away until such a move had begun can't tell it from a rightful one, and
[gives its rounds as a left-out copy](../membership/bug-a_missed_move_outlives_a_later_drain.md).
