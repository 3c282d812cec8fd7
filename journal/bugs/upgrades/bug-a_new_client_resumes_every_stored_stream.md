# A stored stream whose circuit labels phases couldn't be resumed

**Found by:** a model that wrote none of the code, testing upgrades.

**How it showed, and why:** The first release took the phases for rounds, and a stream was resumed only if both models had the
same rounds.

**Fix:** A producer also resumes a stream whose model has the same edges and noise over the whole shot. Python's cuts its events
by that model's rounds, and `producer.model` is the stream's. A C++ producer counts in the rounds of the model that it gave, and the client cuts each
of its batches again.

**Test:** `tests/decode/test_phases.py`: `test_a_stored_stream_resumes_with_its_own_model[phases]`, and
`RecuttingProducer.ResumesAStreamThatWasStoredInOtherRounds`.

**Cost:** On such a stream, a C++ batch is decoded and encoded once more. It must end where a stored round does, as whole shots do, or it is refused.
Holding its last rounds back instead would leave `flush` waiting for rounds that its caller hasn't sent.
