# A replica with a full disk brought a position to another history

**How it showed, and why:** A full replica can't copy, yet must hear of releases to make room, so [it alone](bug-a_lagging_replica_brings_no_position_to_another_history.md) still took a
cursor past its log. In the simulator it had rounds up to 7 and the cursor at 63. The others went back, and took other rounds up to 70. After its return all three discarded 56 rounds that nobody had read.

| Option | Verdict |
|---|---|
| Cut the release down to the replica's own end | Not built. It may lie in mid-shot, spreads to the other history, and makes the rest of that shot undecodable. |
| Let a full replica copy the rounds around the position | Not built. Each release of a live stream would write to a disk that has no room. |
| Keep the position, and distrust it on meeting another resumption | Not built. A copy and a writer's appends can both carry the log past it first, and a plain power loss is a resumption too. |
| **Free the rounds, and claim nothing** | Chosen. A position then never leaves its history, and no format changes. |

**What that brings:** A log can start after its own cursor. In one history a majority has a later cursor, so nothing follows. If a quorum agrees on the earlier one, the later is lost, and the stream waits for
`recover`, as it already did for a release without its cursor. The replica then copies the rounds back from one that has them. If none has, the cursor moves to the first whole shot, without its state.
All rounds before the log's start were read and confirmed once. A voter doesn't copy from a non-voter whose log starts past its own end, as it didn't from one that had released so much.

**Wrong guess:** That voters with a shorter log should win against the replica. Once it has shown their disks to be old they are lost, and copy its log first. Either end is consistent, so that branch was deleted.

**Tests:** `LaggingReplica.BringsNoPositionToAnotherHistoryThoughItsDiskWasFull`, which also checks that room is made, and `FreedRounds.*`, each seen failing without the fix.
`Simulation.AgreesAgainAfterMostDisksGoBackBesideAFullOne` checks that the replicas come to agree from the new state. Its 600 seeds don't find the old bug.

**Cost:** A full replica that lags no longer has the latest cursor, so it doesn't help a consumer to open while another of three is down. A full node of an earlier release still takes the position.
