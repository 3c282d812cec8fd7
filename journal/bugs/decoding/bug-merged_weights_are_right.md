# Large weights merged wrongly

**Found by:** a model that wrote none of the code, testing faults reported in other projects.

**How it showed, and why:** Weights of 2000 and 3000 merged to 699, and two of -40 raised `ZeroDivisionError`. The merge went
through probabilities, which round to 0 or 1.

**Fix:** It is done on the log-odds.

**Test:** `tests/decode/test_python_graphs.py`: `test_independent_edges_merge_as_in_pymatching`.

**Cost:** None known.
