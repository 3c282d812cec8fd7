# An edit changed unrelated predictions

**Found by:** a model that wrote none of the code, testing faults reported in other projects.

**How it showed, and why:** The graph of an error model kept the first parallel edge's observables and not the likeliest's. It
dropped those of pieces without detectors, the constant observables and the coordinates, and its weights were scaled again.

**Fix:** The graph follows the compiler's rules for edges, and keeps the constant observables, the coordinates and the weights'
own scale.

**Test:** `tests/decode/test_python_graphs.py`: `test_an_edit_changes_no_prediction_of_a_model_with_parallel_edges`, on 200 random
models, and `test_an_edit_keeps_the_rounds_of_a_circuit`.

**Cost:** `edges()` gives the likeliest parallel edge's fault ids, where PyMatching gives the first's.
