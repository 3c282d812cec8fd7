# Equal erasures near percolation made needless errors

**Found by:** a model that wrote none of the code, testing the fixes to graphs' weights.

**How it showed:** A check matrix of distance 35 with 47% of its edges erased made 475 errors where PyMatching makes 345. It was no tie-breaking.
If no erased path joins the two sides, which a search of the graph tells, every correction within the erasure is right. Yet with weights of 0 and 1:

| d | Erased | Shots | Errors before | After | PyMatching |
|---|---|---|---|---|---|
| 15 | 46% | 3,100 | 12 | 0 | 0 |
| 35 | 47% | 3,400 | 83 | 0 | 0 |
| 75 | 48% | 3,500 | 258 | 0 | Not run |
| 151 | 49% | 800 | 185 | 0 | Not run |

**Cause:** A cluster takes a stride for each edge, however light, and its other edges fill meanwhile. Those weighed 32, which is at most 16 strides, and erased
paths are longer. The compiler's scale would have given them 100 if erasures held 99% of the probability, but it counts equal edges once. So erasures that differ did well.

An error model had the same fault: with 44% erased and 0.5% on the other edges, 860 errors against PyMatching's 286, and now 302.

**Fix:** If over a third of the ordinary edges touch an erasure at both ends, the compiler gives the heaviest the top of its range. Python does so too when it fits a graph's weights, since a heavier mark would take that top.
Stored streams keep their models, and reopen by `Model::former`. A point's id covers its model, so old and new rows don't mix.

**Test:** `tests/decode/test_python_graphs.py`: the test of this name and `test_an_error_model_with_equal_erasures_decodes_about_as_in_pymatching`, both seen failing without the fix. Also
`Compile.EdgesAmongErasuresGetTheWholeRangeButStoredStreamsKeepTheirs` and `test_random_models_with_erasures`.

**Cost:** Such graphs take up to twice as long to decode, and have another model. Of 478 random error models 21 changed: 18 gained, by up to 4 times, and 3 lost up to 11%. Of the circuits tried,
only some with 30% noise on every gate or a seam of 93% changed.

**What remains** is the rule's own loss, since 100 is still at most 50 strides. With `use_virtual_boundary_node`, which takes the longer strides of an unguided pass, the last two rows above have 2 and 5 errors.

**What lost:** The whole range for any large erasure made 1.5 times the errors beside one erased block, since pairing and waiting suit a weight of 32. Leaving the other edges to the
last resort is exact on pure erasure, but with any other noise it was about 30 times slower, and gaps become 0.
