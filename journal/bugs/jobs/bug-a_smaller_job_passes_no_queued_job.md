# A user's smaller jobs passed their waiting one

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** A job that waited for its user's streams was left out of the queue's order altogether.

**Fix:** It holds up that user's later jobs, unless the limit has been lowered so far that it can never start.

**Test:** `Queue.ARunThatWaitsForItsUsersStreamsIsNotPassedByThatUsersLaterOnes`.

**Cost:** None known.
