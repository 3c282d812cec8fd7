# `lag_spikes` left out the last spike

**Found by:** a model that wrote none of the code, reading it.

**How it showed, and why:** Spikes were noted with the timeline's samples, which end when the clock stops. A stall that lasted until then
was in `lag_ms`, and `lag_spikes` had a count of 0.

**Fix:** A sweep notes them while it drains too. A job's stream keeps its worst lag since its last sample in its cursor, in a new field.

**Test:** `Run.ASpikeThatEndsAfterTheStopIsListed` and `test_a_jobs_spike_that_ends_after_its_stop_is_listed`.

**Cost:** If the last windows, which all streams send at once, take over 50 ms, that is now a spike.
