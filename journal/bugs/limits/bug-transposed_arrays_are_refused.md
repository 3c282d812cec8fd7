# Transposed arrays were taken without a word

**Found by:** a model that wrote none of the code, testing clients and devices, as two leads.

**How it showed, and why:** `append(events.T)` passed if there were fewer shots than detectors, since rows may be pieces of a shot. A device checked only the number of its sweep bits.

**Fix:** At the start of a shot, an array with a row for each detector is refused, unless its rows are as wide as a round or as whole shots. Rows of sweep bits must be a shot's.

**Test:** `test_transposed_events_are_refused` and `test_transposed_sweep_bits_are_refused`, seen failing without the fix.

**Cost:** A true piece of just that shape must be flattened.

**Left open:** Where both readings of a shape are sound, nothing can tell them apart.
