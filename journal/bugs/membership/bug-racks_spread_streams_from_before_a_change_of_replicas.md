# Streams from before a change of `replicas` never spread

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** Six nodes went from `replicas = 3` to 5 and were given racks. The older streams kept two of three copies in one rack.

**Cause:** Only streams with exactly `replicas` copies were spread. The search for a spare also stopped by `replicas`, so a stream with
more copies could keep a dead one.

**Fix:** Both go by the stream's own number of copies.

**Tests:** `ReplacerTest.SpreadsAStreamWithAnotherNumberOfCopies` and `LooksFurtherForAStreamWithMoreCopies`.

**Cost:** Those streams now move once.
