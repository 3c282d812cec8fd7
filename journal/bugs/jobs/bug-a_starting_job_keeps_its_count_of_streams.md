# A job failed if its user opened a stream as it started

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** A job left the queue with just enough of its user's streams free. The user opened one before the job's were created, and the run failed
with no shots. An opening run was promised its bytes, but not its number of streams.

**Fix:** An opening counts the streams that opening runs have yet to create. If it came just before the run left the queue, the run waits, as it does for bytes.

**Tests:** `RacingPlans.TakeNoStreamThatAnOpeningRunWasPromised`, seen failing without the fix, and `Queue.AnOpeningRunWaitsForStreamsThatWereTakenJustBeforeIt`, of a new function.
The finder's script passed five times of five, and so did its control, once.

**Cost:** While a user's run is opening, each of their other openings visits the catalog's streams.
