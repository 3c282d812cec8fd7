# Graphs lost their heavy edges, or flattened the light ones

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** Weights were scaled so that the median was a 1% error. An edge over 4.57 medians then became absent,
for up to 28 times the errors. If half the edges were forbidden by huge weights, the median was one of those, and the others all
became the lightest weight.

**Fix:** The scale comes from the ordinary weights alone, and is lowered until the heaviest of them is kept. Somewhat heavier
edges are capped, and only far heavier ones are absent. A graph that lost no edge keeps its scale, unless it has forbidden edges.

**Test:** `tests/decode/test_python_graphs.py`: `test_a_heavy_edge_is_taken_where_it_is_the_lightest_correction` and
`test_forbidden_edges_flatten_no_others`.

**Wrong at first:** the first fix took weights up to 21 for log-odds, and another tester showed that the unit then changed the
errors. Now only ratios count: `test_special_edges_decode_about_as_in_pymatching_in_any_unit`.

**Cost:** None known.

**Replaced** by [the joining weight](bug-a_tail_of_heavy_weights_flattens_no_light_ones.md).

**Left open:** The decoder's weights span 50 to 1, so a graph that needs more is approximated. Which edges are forbidden is a
guess from the weights, given in `docs/python.md`.
