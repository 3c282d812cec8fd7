# Resuming from `consumer.model` shifted a matrix's shots

**Found by:** a model that wrote none of the code, testing the fixes to arrays.

**How it showed, and why:** 600 rows gave 331 complete shots, of which 294 were wrong. Only the decoder's own model knew that its last detector stands for the boundary.

**Fix:** A consumer's model finds such detectors from its edges: they come last and have none, and no coordinate is time. A mark in the model would have missed stored streams.
Without the test for time, every circuit with perfect readout would have passed for such a graph.

**Test:** `test_a_consumers_model_takes_*`, and the script.

**Cost:** If an error model without times ends in detectors that no error flips, its consumer's model takes only whole shots. The error model itself takes any piece.
That stays open, since a graph with as many boundary nodes has the same edges: `tests/bugs/open/a_consumers_model_takes_rounds_of_a_circuit_without_coordinates.py`.
