# A returning replica reports a loss that never was: fixed in part

**Found by:** a model that wrote none of the code, running `Simulation.KeepsEveryPromise` beyond its default seeds. It wasn't shown on real nodes.

**How it shows:** A replica sets its rounds aside and reports their stream as given up, though the others never lost them. Nothing is lost, and the stream goes on. Seed 212 showed it at 1ee244a.
Any change to the messages moves the seeds: after 1575eb1, 212 passed, and only 5268 of seeds 100 to 6099 failed.

**Cause:** Traced in seed 5268, not in 212. One replica of five fell behind, and the others discarded the rounds at its end, so no mark could be compared. A majority said that their disks had been found old.
That had happened at different times, but their answers don't say so. The only thing that then clears the stream is the source's memory of how much was committed under the replica's resumption,
and after eight power losses the source had none for that number (`before_skip`, `is_continued_by`). A source also remembered only eight resumptions, which is how the test got there.

**Fix:** A replica remembers up to 128 resumptions, and goes back to eight only when it rejoins with every other replica level.
It also goes by an earlier resumption that both remember, if it had committed all its entries under that one.

**Tests:** `LongAbsence.EndsInNoReportIfDisksWereLostOneAtATime` and `UnheardResumption.EndsInNoReport`.

**Cost:** Up to 18 bytes in a stream's state for each resumption that a replica misses.

**What failed:** Sending the number with the rounds. In the open case the three replicas that resume each name it differently, and the power fails before gossip has settled on one. So a writer's first `Append` carried the greatest number of
the promises that held its whole log, and each replica that counted in its epoch took that. The report still came, and `TwoHistories.AReplicaThatHasYieldedVotesOnlyWithTheKeptCursor` then lost its cursor. It was taken out.
From reading, the last rounds' commit isn't on disk at the power loss, so nobody counts them under any number. Counting an uncommitted tail would vouch for entries that may yet be replaced, and so could hide a real loss.

**Three more seeds,** of `ThinSimulation.KeepsEveryPromise`. None lost a round, and thin entries played no part. Each replays only on the build that found it.

| Seed | Cause | Fix |
|---|---|---|
| 10677, 17756 | All lost power with the same uncommitted tail. The others resumed with it, committed it and discarded it. They remembered only their commit point, which was short of the absent replica's end. | They remember the tail's mark too (`resumed_tails`). Unlike a count, a mark can't vouch for other entries. |
| 18363 | The only replica that had resumed was then damaged. The others had stayed voters, and had taken the resumption's number from gossip without what it went on from. | Gossip carries the last of those counts and marks. |

Their tests are `LongAbsence.EndsInNoReportIfTheOthersResumedWithItsTail` and `AVoterThatOnlyHearsOfAResumptionCanVouchForTheAbsent`.

**What no fix can clear:** a tail that only the absent replica has, once the others have resumed and a majority has lost its disks, one at a time.
All disks then look the same as if that tail had been acknowledged, and lost by an unseen rollback which the later wipes have hidden. So it is reported.

**Left open:** Rounds that came under a resumption whose number never reached the others. With what it is told, the replica can't tell that from a majority that went back together. Seeds 100 to 6099 no longer meet it, but `tests/bugs/open/a_returning_replica_reports_no_false_loss.py` does.
