# A move never ended beside a refused producer

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** The power went during `machine drain`, while a producer was being refused. Afterwards the drain waited for that
stream until the producer got room or went.

**Cause:** A replica ends a move on a `Commit` that it has seen in its present run. A refused writer commits nothing new, and its
probes keep a coordinator away.

**Fix:** While its stream moves, an established writer sends its commit point with each probe and keep-alive.

**Test:** `Newcomer.AMoveEndsAfterARestartThoughItsProducerIsRefused`.

**Cost:** One small message for each probe, during moves only. It takes new clients.
