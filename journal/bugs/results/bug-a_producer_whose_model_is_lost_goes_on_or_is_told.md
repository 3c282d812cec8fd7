# A producer whose model was lost waited for ever

**Found by:** a model that wrote none of the code, testing faults under a recorded load.

**How it showed, and why:** Only an opening uploaded a model. Replicas that lack it hold the stream's messages back, and answer
nothing.

**Fix:** A producer that hears from no replica for a second asks a node whether it has the model, and uploads it if not. It does
so at most every 5 s.

**Test:** `test_a_producer_gives_its_model_again_when_every_disk_has_lost_it`. The schedules of restores now also require a
running producer to go on or to get an error.

**Cost:** One small request every 5 s for each producer in an outage. It needs a new client.
