# Soft input took distance 2 if its results had no noise

**Refused now.** A model that wrote none of the code found it, testing [the refusal of distance 2](../devices/bug-soft_input_chooses_between_parallel_edges.md).

One erased result was a logical error: 684 errors, where a rebuilt decoder makes 84.

**Cause.** Only results with noise were checked for rival edges, though one without is soft too if it has a single edge.

**Fix.** One condition now says which results are soft, and all of those are checked. The cost is that such a circuit takes no soft input.

**Test.** `test_what_cant_be_soft_is_refused[noiseless results]`.
