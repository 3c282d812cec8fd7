# Splitting missed erasures

**Fixed.** A model that wrote none of the code found it, testing splitting.

A repetition code of distance 5 with heralded erasures fails on 5.1e-13 of shots. Beside a noisy patch it got 3.3e-14 ± 7%.

**Cause.** A weak spot had only the faults that flip its detectors. An erasure that fires just its herald flips none.

**Fix.** Chains are found on the decoder's graph, by errors' pieces. A spot also has the faults on the backers of its edges. Three estimates now give 4.9 to 5.3e-13.

**The same mistake elsewhere.** In one patch with both erasures and other errors, heat favoured the failures by erasures, which take twice the faults. Runs of a code of distance 15 ranged over a factor of 100, and such runs mostly fall short.
Erasures now rise by the heat's square root, and ten runs of that code were within 8% of their mean.

**Tests.** `test_erasures_of_a_small_patch_count_beside_a_noisy_one` and `test_erasures_hide_no_failure_by_other_errors` fail with c689fd7a.

**Cost.** The spots of a surface code now have the other basis too. [The design](../../decisions/splitting-parts.md) has the times.
