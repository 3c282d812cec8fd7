# A deletion could strike another stream after a restore

**Found by:** a model that wrote none of the code, by reading. It was shown in the cluster's simulator, with a request made by the test.

**Cause:** A client finds a stream, and then repeats `Delete` with its id for up to a minute. After a restore in that minute, another stream may have the id.

**Fix:** `Delete` carries the stream's token, and a node deletes no stream that has another.

**Test:** `StaleOpening.ADeletionFromAnotherHistorySparesTheStreamThatHasItsId`.

**Cost:** One more field. It takes new clients.
