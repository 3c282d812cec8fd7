# Wrong predictions had an infinite gap

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** In a code of distance 2, parallel edges with different observables were merged, so the gap's graph
lacked their cycle. Also, a gap past 16 bits became `inf`.

**Fix:** A model keeps the other sets of observables as rivals of their edge, which the search takes as further edges. A gap is
`inf` only if the graph has no cycle, and otherwise stops at 65,534.

**Test:** `tests/decode/test_gaps.py` compares three such models with SciPy's shortest paths, and has
`test_a_gap_past_sixteen_bits_is_finite`.

**Cost:** A model with rivals has further arrays after its others, which older programs refuse. Other models keep their bytes. A
point's id leaves the rivals out, and stored streams resume with their own model, and so with the old gaps.
