# Soft input paired a result's detectors wrongly

**Found by:** a model that wrote none of the code, testing published circuits. Another found the case of distance 2.

**How it showed:** If a result was in three detectors, one erasure could be a logical error, and planar honeycomb codes were refused. At distance 2, soft input gained nothing, where a rebuilt decoder made a seventh of the errors.

**Cause:** Each detector was paired with the first later one that an edge joins, without going back, and observables were ignored.

**Fix:** A result takes the edges that the model's own error with its detectors counts as, after splitting and rejoining. They must flip exactly its observables.
An edge has one set of observables for all shots, so a noisy result on an edge with a rival can't be treated rightly, and is refused. So is an edge with clearly less noise than its results.
Choosing an edge's observables for each shot would need them in the stream and in the corrections, and wasn't built.

**Test:** `test_an_erased_result_in_three_detectors_is_no_logical_error` and `test_what_cant_be_soft_is_refused`.

**Cost:** Codes of distance 2 take no soft input. A stored stream of a circuit that is now refused still opens, but [takes no more](../upgrades/bug-a_stored_soft_stream_ignores_no_probability.md).
