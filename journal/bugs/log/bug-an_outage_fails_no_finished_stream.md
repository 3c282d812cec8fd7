# An outage failed streams that had finished

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** After an outage of 70 s a sweep with exact counts ended with status 1.

**Cause:** A deletion that timed out failed its stream.

**Fix:** It is tried again, as opening and closing are.

**Test:** `Run.AnOutageFailsNoStreamThatAwaitsItsDeletion`.

**Cost:** None known. No round's path is touched.
