# A biased code lost the ratio of its two weights

**Found by:** a model that wrote none of the code, testing the numbers. [An earlier fix](bug-a_tail_of_heavy_weights_flattens_no_light_ones.md) caused it, and no release had it.

**How it showed:** The XZZX code on a torus of 11 by 12, as a check matrix at p = 0.3 and a bias of 1,000, made 1,993 errors in 10,000 shots. 0.2.0 makes 323, and PyMatching 345.

**Cause:** The scale came from the joining weight alone. All over 4.6 times that was capped or forbidden, even if it was half of the edges and the range had room.

**Fix:** Where heavy weights are common and the light ones lie close together, [the cap moves up to the heavy ones' median](../../../docs/python.md#weights-of-a-graph). That code now makes 323 errors.

**Method:** 2,200 kinds of graph, each with the same shots for every decoder and 5 added to each count. They are 1,036 random ones as in the earlier fix, the finder's 580 (biased, analog, erased and joined codes),
392 of those with spread weights, erasures or marks, and 192 ordinary ones with heavy marks. The rule was chosen on these same graphs.

| | Over twice PyMatching's errors | Over 1.3 times those of 0.2.0 | Over twice | At worst |
|---|---|---|---|---|
| 0.2.0 | 113 | | | |
| Before | 98 | 106 | 54 | 25 times |
| After | 32 | 29 | 4 | 4.2 times |

**Test:** `tests/decode/test_python_graphs.py`: the test of this name, seen failing without the fix. `test_heavy_marks_make_no_erasure_costly` guards against the first attempt below.

**Cost:** 16 of the graphs make 1.3 to 2.1 times the errors that they made before. Large XZZX codes at a bias of 10,000 are back at 0.2.0's errors, up to 2.6 times PyMatching's. If a tenth or more of the edges are
forbidden by a weight under 50 times the rest, the rest are blurred: up to 1.6 times the errors of 0.2.0. [One kind of graph stayed well behind 0.2.0](bug-a_good_code_beside_a_noisy_one_keeps_its_ratios.md).

**What lost:** Making room for any heavy edge cost up to five times the errors where a few marks lay beside erasures. Fitting the heaviest weight in place of the median blurred graphs with long tails.
Asking that the light weights be alike missed biased codes whose chances vary a little.

**Replaced** by [the threshold weight](bug-a_good_code_beside_a_noisy_one_keeps_its_ratios.md).
