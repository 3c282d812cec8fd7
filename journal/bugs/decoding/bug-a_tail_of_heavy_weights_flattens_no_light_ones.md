# A tail of heavy weights flattened the light ones

**Found by:** a model that wrote none of the code, testing the clients. [An earlier fix](bug-a_check_matrix_keeps_its_heavy_edges.md) caused it.

**How it showed, and why:** A check matrix with analog readout made 65 errors where 0.2.0 makes 6. All weights were scaled down until the heaviest "ordinary" one fitted, though
such edges never happen. Each earlier fix had been judged on a few graphs, and a broad family showed this one to be a loss overall.

**Fix:** The scale comes from the weight at which the edges, lightest first, connect 60% of the graph, since a logical error must cross it. Heavier edges are capped, and forbidden past 12 times that.

**Method:** Planar codes of distance 5 to 19, with 1 or 5 rounds, and one to three classes of edge: at random, by direction, as a seam or as halves. Each class has log-uniform weights, spread by up
to 150 times, around a random middle. The unit is set so that PyMatching fails about 2% or 6% of 3,000 shots. The share and the limit were chosen on 478 graphs. These are from about as many others, with 5 added to each count:

| | Errors over PyMatching's, as a geometric mean | Graphs over 1.5 times | Over twice | Over 1.3 times those of 0.2.0 |
|---|---|---|---|---|
| 0.2.0 | 1.17 | 28 | 10 | |
| Before | 1.38 | 112 | 62 | 102 |
| After | 1.12 | 11 | 2 | 5 |

**Test:** `tests/decode/test_python_graphs.py`: the test of this name, seen failing without the fix.

**Cost:** Those five graphs, by up to twice the errors. A graph's edges are sorted once before it is compiled. [Some graphs were still fitted badly](bug-a_heavy_seam_keeps_its_ratios.md).

**What lost,** on the first 478, where the fix has 1.11: the median with a cap (1.17), shares of 75% and 85% (1.12 to 1.14), and a smooth squeeze in place of the cap (1.13).

**Replaced** by [the threshold weight](bug-a_good_code_beside_a_noisy_one_keeps_its_ratios.md).
