# `predict --cluster` failed if it was paused twice

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** Its stream expires during a pause, and it opened another only once for each batch. A shorter pause
could let the nodes seal its shot, and a long one counted as the cluster's silence.

**Fix:** It opens another stream each time, and goes on from the first unfinished shot. Its batches ask the nodes not to seal. Its
own pauses count as no silence.

**Test:** `tests/client/test_python_clients.py`: `test_predict_outlives_two_streams_in_one_batch`, which deletes the streams in place of
waiting for them to expire.

**Cost:** None known.
