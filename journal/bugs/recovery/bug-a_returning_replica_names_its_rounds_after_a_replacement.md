# A late replica dropped lost rounds unless all its peers could witness

**Found by:** a model that wrote none of the code, testing returning nodes.

**How it showed, and why:** Most disks went back unnoticed, and the stream was read past an intact replica's end. That replica set its rounds aside only if a
quorum of the present placement was known to have gone back. A peer that was replaced, or was down, didn't count.

A replica that was only paused had two other causes. A trace of real nodes showed the first: once exposed, its peers rejoined through it, and took its
resumption's number, which was the greater, though they never had its log. So it saw no other history. The second showed only after that was fixed:
`recover` could return before the replica had noticed anything.

By reading, and then in the simulator: the other history's release made the replica discard its entries before it set them aside, so their segments could be freed.

**Fix:** A replica that has missed a resumption now needs evidence to drop entries: that the source had committed as many before it resumed, or that enough of the
disks that held them are intact. Otherwise it sets them aside at once, and reports the stream when most of those disks have proved old or been removed.
A resumption's number passes only with its log, and keeps pace with the calendar. A release that may be another history's discards nothing.
After an operator's order, a voter whose peers went back shows as `catching_up` until it has compared its log.

**What failed:** Counting silent holders as old, which reported losses that never were. Without the counts from before each resumption, 3 of 6,000 seeds of the log's
simulator did so too: most holders had lost their disks, one at a time, around a power loss. With them one seed did, through the older rule about disks that say they are old.

**Wrong guess:** That the paused replica took the other history's number from early gossip. It could have, and no longer can.

**Tests:** In `src/log/sim/absences.test.cc`: `NamesTheRoundsOfAReplicaWhosePeersWentBackAndAreDownOrGone`, `NamesTheRoundsOfAReplicaThroughWhichItsPeersCaughtUp` and
`DiscardsNoRoundsForAnotherHistorysCursor`, each seen failing without the fix. For false alarms, `NamesNoStreamWhoseReplicasAreOnlyDownOrGone` and
`NamesNoStreamWhoseReplicasLostPowerAndThenTheirDisksOneAtATime`.

**Cost:** A stream's saved state, and messages that carry its cursor, grow by up to about 150 bytes, in fields that earlier releases ignore. A move saves the state once more.
A replica that misses a cursor discards its rounds up to a second later. A journal may be set aside, with no alarm, though nothing was lost: that takes a majority's
restart, and a peer that is silent or has lost its disk. It happened 228 times in 6,000 seeds of the simulator, against 4 before.
If most holders were removed while a replica was away, and the stream resumed at its very end or over eight times, it reports a loss that it can't rule out.

**A further cause,** found by reading and shown only in the simulator: a running replica that was cut off between an append and its commit, and then heard the other history's producer before
any peer, let it replace that tail. Promises now name their resumption, and a writer passes the latest on until a replica counts. A replica that has missed it rejoins before it drops a tail.
It does so once for each number, or one that no peer has any more could stop it for ever. `TwoHistories.ARunningReplicaLetsNoProducerReplaceItsAcknowledgedTail` fails without that.
