# Temporary streams were deleted under live clients

**Found by:** the authors, by reading. A model that wrote none of the code, checking a record of clients' requests, showed it twice.

**How it showed:** A node that was cut off for 11 s deleted a busy temporary stream as it returned. And with no fault, one was deleted
while its producer rested for 15 s between shots.

**Cause:** Each replica decided alone, from its own silence. And a writer at rest between shots sent nothing.

**Fix:** A replica that has heard nothing for 10 s asks the others, again and again (`Abandonment`). It deletes the stream only if a quorum
has just said the same, and none has said otherwise. A temporary stream's writer speaks every second, which also lets it follow moves.

**Test:** `TemporaryStream.*`, in the cluster's simulator.

**Cost:** A stream goes up to 1.5 s later, and not while one of its replicas restarts every few seconds. `RecoveryResponse` has one more
field. A resting producer needs a new client. A client that reaches no replica for 10 s still loses the stream, since nobody can tell it from a dead one.
