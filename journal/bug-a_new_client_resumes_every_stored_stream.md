# A stored stream whose circuit labels phases couldn't be resumed

**Found by:** a model that wrote none of the code, testing upgrades.

**How it showed, and why:** The first release took the phases for rounds, and a stream was resumed only if both models had the
same rounds.

**Fix:** Python's producer also resumes a stream whose model has the same edges and noise over the whole shot, and cuts its events
by that model's rounds. `producer.model` is the stream's.

**Test:** `tests/test_phases.py`: `test_a_stored_stream_resumes_with_its_own_model[phases]`.

**Cost:** None known.

**Left open:** A C++ producer cuts its own batches, so it must open such a stream with `Consumer::model()`.
