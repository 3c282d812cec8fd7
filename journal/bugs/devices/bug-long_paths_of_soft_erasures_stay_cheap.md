# The unit of a graph's weights mattered

**Found by:** the model that made [the earlier fix](bug-soft_erasures_beside_uniform_noise_stay_cheap.md), which recorded it as a cost.

**How it showed, and why:** Light edges that differ, beside heavy ones that are alike, may be soft erasures or the only edges that can happen. A weight of 50 decided.
So the first kind made over 1.4 times PyMatching's errors in a large unit, and the second was flattened in a small one.

**Fix:** One treatment suits both. The earlier attempts forgot that the compiler adds 2 to every weight, which spoils the ratios of small ones. With that taken off first,
the light edges need only weights up to 10, against 100. If 95% of their nodes are joined, they are no scattered erasures, and get up to 15.

**Test:** `test_long_paths_of_soft_erasures_stay_cheap` and `test_a_majority_of_forbidden_edges_among_the_others_flattens_none`, each now in two units, and
`test_a_doubtful_leap_keeps_signs_and_far_heavier_marks`. All fail without the fix.

**Cost:** In the unit that suited them before, such graphs make a few more errors. Of about 200 kinds of graph, three lost more than twice the root of their count:

| Graph | Before | After | PyMatching |
|---|---|---|---|
| d = 61, 48% soft erasures | 194 | 228 | 181 |
| d = 7 with 5 rounds, 60% forbidden at random, by either of two marks | 46 | 69 | 43 |

**What lost:** Taking all scattered light edges for erasures made up to 24 times the errors where edges are forbidden at random. Forbidding the heavy edges
served both kinds, but sent most shots with soft erasures to the last resort: about 50 times slower, with gaps of 0.

**Replaced** by [the threshold weight](../decoding/bug-a_good_code_beside_a_noisy_one_keeps_its_ratios.md).
