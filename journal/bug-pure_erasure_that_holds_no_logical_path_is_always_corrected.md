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

**Fix:** If over a third of a graph's ordinary edges touch an erasure at both ends, the heaviest gets the top of the range, and marks far above it are forbidden.

**Test:** `tests/test_python_graphs.py`: the test of this name, seen failing without the fix.

**Cost:** Such graphs take up to twice as long to decode, and have another model.

**What lost:** The whole range for any large erasure made 1.5 times the errors beside one erased block, since pairing and waiting suit a weight of 32. Leaving the other edges to the
last resort is exact on pure erasure, but with any other noise it was about 30 times slower, and gaps become 0.
