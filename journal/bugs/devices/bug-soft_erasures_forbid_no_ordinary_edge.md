# Soft erasures made a graph's ordinary edges look forbidden

**Found by:** a model that wrote none of the code, testing the clients. [An earlier fix](../decoding/bug-a_check_matrix_keeps_its_heavy_edges.md) caused it.

**How it showed, and why:** With 44% of the edges at chances from 0.48 to 0.5, a check matrix made 5,648 errors, against 2,573 in 0.2.0. The erasures differed
among themselves, were mostly joined and lay below a leap, so they were taken for the ordinary weights.

**Fix:** Weights below a leap that are a minority must also share no node with the others, or lie over 10,000 times below others that are all alike. That gives 2,573 again.

**Test:** `tests/decode/test_python_graphs.py`: `test_soft_erasures_forbid_no_ordinary_edge`.

**Cost, [since mended](../decoding/bug-forbidden_edges_beside_light_ones_spoil_no_weights.md):** If most edges are forbidden by a weight under 10,000 times the heaviest other, and lie among them, the others are flattened as in 0.2.0.
Ratios alone can't tell that graph from one with soft erasures.
