# The bound on a connection's queue of corrections had no test

**Found by:** a model that wrote none of the code, reading the tests.

**How it showed, and why:** Only `Channel` was tested, by its own constant. Nothing showed that a subscription obeys it, or that it is 1 MiB.

**Fix and test:** `SimulatedSubscription.NothingIsDecodedForAConnectionThatHasAMebibyteWaiting` fills a connection to under and over that. It fails once `Subscription::pump` doesn't ask for room.
