# A returning node sealed live producers' shots

**Found by:** a model that wrote none of the code, testing the log, and another testing the clients.

**How it showed:** A node that had been away, or had a lossy link, sealed shots of producers that the other nodes heard well.
Those shots got no prediction.

**Cause:** Before acting for a writer, a replica sent one round of gossip, and acted 150 ms later whether or not anyone had
answered. It also counted its own pause as the writer's silence.

**Fix:** `AntiEntropy` keeps each voting peer's latest word, and acts only when a quorum has said, since it began to ask, that it
hears nothing. Its own pauses are discounted.

**Test:** `SilentWriter.ANodeThatGetsNoAnswersSealsNoLiveShot`.

**Cost:** A seal or a tail's recovery needs answers from a majority, which a coordinator needs anyway. No message changes.
