# A stream stalled for good after `recover`

**Found by** a model that wrote none of the code, testing the last fixes to `recover`.

**How it showed.** A cluster got a fourth machine after a backup, and a stream was written to. Three nodes were restored, and all four ran.
`recover --yes` ran with the old cluster file, and some seconds later with the present one. The stream's move to the fourth machine never ended, or its replicas stayed `catching_up`. It took no more shots, even after a restart. Its shots could still be read.

**Cause.** A replica's accepted epoch is never above its promise, and everything relies on that. But a replica that has lost data copies any peer's log at once, with its epoch, and takes promises only once it knows which history goes on.
If the log's source had left by then, the replica won back its vote with a promise below its accepted epoch. A trace of the real nodes showed `promised` in generation 1 and `accepted` in generation 2, on all three.
A node that acted for the producer then bid in generation 1. It got the promises, but no append counted, so it bid again: 20,000 times in 80 s. No producer got past that.

**Wrong guesses.** The old file, the credentials, the move and the pause all seemed to matter, and so did the fix that made `recover` add machines. The old file only shut out the one intact replica between the copy and the order.
Release 0.3.0 stalls on three nodes, with none of those: restore two, start all, wipe the third, and run `recover`. It did so in 2 runs of 3. Another model found that case and its cause by itself: `a_stream_serves_after_recover_though_the_newest_disk_went_meanwhile`.
The log's random simulator never takes a majority back, and the tests that do had never lost the source just then.

**Fix.** The one place that raises a replica's accepted epoch raises its promise too. A journal with a lesser promise gets the same when it is read, so an upgrade ends such a stall: both stalled clusters of 0.3.0 took shots again, and had all the earlier ones.

Raising the promise only when the replica wins back its vote would have ended this stall too, but others copy its log before that.

**Tests.** `RejoinTest.OldDisksServeALogWhoseSourceLeftBeforeTheOperatorsOrder` and `JournalTest.RaisesAPromiseThatAnEarlierReleaseLeftBelowTheAcceptedEpoch` run on simulated time, and failed without the fix.
The script of this name failed in 7 runs of 7 before the fix, and passed 12 of 12 after it. It gives a write only 12 s, so it is in `tests/bugs/timed/fixed`.
With a trial check of that order at every save, of the cursor's epochs too, all the log's tests passed.

**Cost:** one comparison when a replica moves to another epoch.
