# A producer was told that rounds were saved, by replicas that held another history's

**Found by:** a model that wrote none of the code, testing the core's recoveries. Its scripts were lost, and only "a false acknowledgement" was left of its report.
The fixer found this one by reading, so it may not be the same.

**How it showed:** Two of three disks went back, and the stream was written anew, read and confirmed. The intact node returned, and `recover` ran. A producer that had stayed
open since before the restore then appended five shots. `flush` returned, and the stream never had them.

**Cause:** The intact replica brought that producer's epoch into the other history, where it was the greatest. An answer said only how many entries the replica held under the epoch.
It can't compare an append with entries that it has discarded, so it answered with its own count, which the writer took for a count of its own entries.

**Fix:** The answer names the mark. A writer counts no replica whose mark isn't its own, and a quorum of those starts a new epoch, [which shows the loss](bug-a_producer_goes_on_from_no_other_history.md).

**Test:** `TwoHistories.AProducerGetsNoAcknowledgementForTheOthersDiscardedRounds`, seen failing without the fix.

**Cost:** Each answer to an append grows by 9 bytes, and the writer compares one hash.

**Producers of 0.2.0** lack that check. So a replica also refuses to count entries that their writer calls uncommitted, and that lie wholly in what
it has discarded. In one history only a stale message does that. `TwoHistories.NorDoesAProducerThatComparesNoMarks` shows it.
