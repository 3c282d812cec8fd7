# Splitting missed most failures of a small patch beside a large one

**Fixed.** A model that wrote none of the code found it, testing splitting.

A d=7 patch under SI1000 had 4.7e-9 a shot alone. With a noisy repetition code beside it, the two together got 1.4e-10 ± 6%.

**Cause.** A weak spot had only the chains near the likeliest, which lay in the last round. The many others were left to the ladder of all faults, whose heat the large patch set.

**Fix.** Each component of the graph has ladders of its own, for each observable. Within one, so do the regions whose chains gain least from heat. See [the design](../../decisions/splitting-parts.md), which has the cost.
In the finder's script the patch alone has 1.15e-10, and four estimates of both have 1.13 to 1.34e-10.

**Test.** `test_all_of_a_small_patch_counts_beside_a_noisy_one` has the patches apart, and joined. c689fd7a gives 0.13 and 0.43 of the exact rates.

**Wrong guess.** The joined case first came out 16 times its majority vote, which looked like a new bug. Decoding every pattern showed that the rule there fails on three links of seven. The estimate was right, and the test now decodes its truth.
