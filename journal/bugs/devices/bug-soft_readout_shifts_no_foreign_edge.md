# Soft input shifted an edge that the result doesn't flip

**Found by:** a model that wrote none of the code, testing devices.

**How it showed:** Without resets, probabilities that should do nothing raised the errors from 175 to 209, and an endless device differed from the decoder.

**Cause:** The search for a result's detectors looked only one round away. It found one of two, and took that one's edge to the boundary.

**Fix:** [The trace](bug-soft_readout_follows_feedback.md) finds all of them. An endless shot holds back every round whose plan depends on its end.

**Test:** `test_a_result_without_an_edge_shifts_none` and `test_devices_of_any_length_agree_with_stim_and_the_decoder`.

**Cost:** Such an endless shot may hold back a few more rounds.
