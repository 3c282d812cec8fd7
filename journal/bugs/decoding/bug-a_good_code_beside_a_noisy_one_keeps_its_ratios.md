# A good code beside a very noisy one was flattened

**Found by:** a model that wrote none of the code, testing the numbers. [An earlier fix](bug-a_tail_of_heavy_weights_flattens_no_light_ones.md) caused it, and no release had it.

**How it showed:** Most of a check matrix had chances near 40%, and a better code or region in it decided the errors. It made 378 errors where PyMatching makes 136, and up to 30 times those of 0.2.0.

**Cause:** The decoder's weights span 50 to 1, and a graph in any unit doesn't say which part of a wider range decides. An error model does better because its unit is known. Each earlier fit guessed the unit from how
the weights are spread, so a majority of edges that decide nothing could set it.

**Fix:** The unit comes from [the code's threshold](../../../docs/python.md#weights-of-a-graph), which percolation up to the first logical operator estimates, for each component alone. A code is run below its threshold, so that bounds
the chance of every edge that is capped or left out. It replaces the rules for leaps, erasures and heavy classes. Graphs whose weights lie close together get 0.2.0's model again, so their stored streams reopen. The case above makes 157 errors.

**Method:** Planar, rotated, toric, honeycomb, repetition, XZZX and circuit-level graphs in 14 families: classes of edges, tails, erasures, marks, bias, seams, regions and joined codes. Each has the same 3,000 shots for every decoder,
and 5 is added to each count. A loss counts if it is also over three times the root of the other's count. The constants were chosen on about 2,600 graphs, some at low error rates. These are from 2,304 others:

| | Errors over PyMatching's, as a geometric mean | Graphs over twice | Over 1.3 times those of 0.2.0 | Over twice | At worst |
|---|---|---|---|---|---|
| 0.2.0 | 1.23 | 167 | | | |
| Before | 1.19 | 123 | 78 | 37 | 20 times |
| As an error model | 1.16 | 70 | 74 | 7 | 4.6 times |
| After | 1.08 | 5 | 1 | 0 | 1.8 times |
| After, with no observables named | 1.10 | 34 | 12 | 2 | 4.8 times |

No family's mean is above that of 0.2.0.

A model that wrote none of it then tried 840 graphs of its own, with 4,000 shots each. The geometric means were 1.12 for 0.2.0, 1.15 before and 1.07 after, with 7, 24 and 1 graphs over twice PyMatching's errors.
That one, a circuit's graph with erasures beside a noisy chain, makes 49 errors where both 0.2.0 and PyMatching make 21. It wasn't traced.

**Test:** `tests/decode/test_python_graphs.py`: the test of this name and `test_close_weights_give_the_model_that_the_second_release_stored`, seen failing without the fix.

**Cost:** A graph of 278,000 edges with far-spread weights takes 6.5 s to compile, up from 4.6 s. Components that are fitted apart have gaps in different units. Where soft erasures hold a logical operator, the other edges are left to
the slow last resort. [Graphs with neither observables nor sides](bug-a_torus_without_observables_keeps_its_ratios.md) can still be fitted badly.

**What lost:** Leaving out all edges past the cap made slightly fewer errors, but would leave out the bulk beside a noisy seam. Capping up to 8 threshold weights made shortcuts. The whole range for every graph cost circuit-level
graphs up to 1.7 times the errors, since pairing and waiting suit a weight of 32.

**Replaced** by [the true ratios](../../decisions/true-ratios.md).
