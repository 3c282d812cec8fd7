# A stream passed `max_errors` while its consumer stalled

**Found by:** a model that compared the manual with that of 0.2.0.

**How it showed:** With a stall of 20 s, a job's stream made 1,056 errors for a limit of 100, and 0.2.0 made 1,096. A sweep without a clock made 1.9 million for 1,000.
The counts were true, but too many.

**Cause:** Errors are known only from corrections, and `consumer_stall` said that nobody reads those while the producer goes on.

**Fix:** A stalled consumer reads the first part of its stream, so that the unread shots are unlikely to hold the missing errors. That part is about the errors made over the limit: 0.4% for
none of 1,000, and all at the end. A producer goes no further ahead than that allows. The two cases above then gave 103 to 109 errors, and 1,213.

**Test:** `test_a_stalled_consumer_does_not_defeat_max_errors`, `Run.AStalledConsumerDoesNotDefeatMaxErrors` and `JobStream.AStallThatOutlastsTheStreamDoesNotDefeatMaxErrors`,
all seen failing without the fix. `Run.AConsumerStallsThoughMaxErrorsIsSet` keeps the stall. The schedule's test had asserted that a stalled stream runs ahead without bound, and now has a far limit for that.

**Cost:** With `max_errors`, a stall is no longer total, and it fades as the limit nears. At 15% of the limit, the longest lag of a 15 s stall was still 14.96 s. Without `max_errors` nothing changes.

**A wrong guess:** that a job's counts are fresh enough. They delayed first the reading and then the stop, for 6 s of shots. A generator now takes the others to have as many
uncounted errors as it has. That gave 2.0 to 3.6 s, against 1.8 to 2.7 s without a stall.

**What lost:** Holding the producer, which ends the load that a stall is for. Leaving later shots out of the count, which wastes them.
