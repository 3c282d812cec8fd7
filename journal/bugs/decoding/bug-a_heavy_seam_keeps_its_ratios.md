# A thin seam of heavy edges was flattened

**Found by:** the model that made [an earlier fit](bug-a_tail_of_heavy_weights_flattens_no_light_ones.md), in its random graphs.

**How it showed:** A seam of weights 2 to 15 crossed a bulk of chances near ½. It made 5,589 errors, as in 0.2.0, where PyMatching makes 2,100.

**Cause:** The bulk set the scale, though it decides nothing. So the seam's edges all lay past the range.

**Fix:** [The scale comes from the code's threshold](bug-a_good_code_beside_a_noisy_one_keeps_its_ratios.md), which the seam sets. That gives 2,175 errors.

**Test:** `tests/decode/test_python_graphs.py`: the test of this name, and that on a torus, seen failing without the fix.

**Wrong at first:** Logical paths seemed of no use, since a check matrix needn't name its logical operators. But the sides of its boundary show them.
