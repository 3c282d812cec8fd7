# One history's cursor was applied to the other's rounds

**Found by:** a model that wrote none of the code, testing the operator's tools, and at the same time the fixer, who was looking for a lost report that two histories are joined.

**How it showed:** After `recover` had chosen between two histories, a consumer resumed with the dropped one's cursor and state. It never got the kept one's shots before that position,
and its tally came partly from each.

**Causes, and fixes:** A cursor passed between any replicas whose logs weren't seen to differ.

| Cause | Fix |
|---|---|
| A replica that had just dropped its history, or was empty, took the cursor of one that had yet to drop it. It then copied the other log, and passed the cursor on as the furthest. | Under an operator's order, a replica takes a cursor or a release only once it has committed as much as its source. It looks at the answers again after each copy, so it never votes without the kept cursor. |
| A replica that was behind took its peers' cursor, and stopped before it had copied the rounds. Its log was a prefix of both histories, so it brought the cursor to the other. | At other times too, it takes none that is past its committed rounds before it has copied its source's. |
| One history had many small batches, and had discarded those at which the other's few large ones ended. No mark could be compared, so the other passed for a replica that lags, with a later cursor. | Replicas tell their first and committed rounds. Fewer entries with more rounds are another history. |
| A replica served a consumer whose mark it had discarded, and one that had only found a cursor had no mark. Seen only in the simulator: on real nodes the consumer was fenced first. | No consumer releases more than it has read, so a discarded mark is refused. A claimed cursor comes with a mark that covers it. A consumer forgets its mark when a node of 0.2.0 sends it corrections without one. |

The simulator's batches had all been of one length. With uneven ones it also found two ways in which a node stayed `catching_up`:

- A whole replica with the longer history waited for a voter, which didn't hear it out since it had released more than the voter had. It now yields, as a lost one does.
- A replica waited for a commit point that an old disk had named before it was exposed. It now forgets that when it hears of an old disk.

**What failed:** Waiting for the next answers to bring the cursor. On a busy stream they would always be ahead of the copy. And once releases came with the copy, seeds 112 and 4938 of
`Simulation.AgreesAgainAfterMostDisksGoBack` missed a lost cursor, so a replica now asks again if a release has passed its cursor since it asked.

**Tests:** `TwoHistories.AReplicaThat*`, `TheCursorOfFewLargeBatchesHidesNoRoundsOfManySmallOnes` and `NoReplicaServesAConsumerOfTheOtherHistory`, each seen failing without its fix.
`Simulation.AgreesAgainAfterMostDisksGoBackWithUnevenBatches` checks that the cursor's state comes from the log that is kept. Its seeds 99 and 10344 showed the two waits; the second is outside its default seeds.

**Cost:** A replica's summary grows by three integers, and a claim's answer by a mark, in fields that earlier releases ignore. Histories that only their counts tell apart now wait for `recover`.

**Limit:** A saved cursor still has no mark, so a replica that lags had [other ways to bring a position](bug-a_lagging_replica_brings_no_position_to_another_history.md) to the other history.
