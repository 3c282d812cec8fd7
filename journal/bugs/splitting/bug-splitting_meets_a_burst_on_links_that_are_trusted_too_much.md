# Splitting missed a burst that only false weights make harmful

**Found by** the author of [the ranking by margins](bug-splitting_meets_a_harmful_burst_beside_a_shorter_code.md), trying what it had left.

**How it showed.** A `decoder_dem` takes six links of 21 for 1e-7, though all are at 1e-3. One burst covers those, and 111,930 others six ordinary links. One seed of three gave at most 7.6e-14, for over 4.5e-11. The other two had no rate after 25 s.

**Cause.** Margins went by the noise alone, so all those bursts looked alike.

**Fix.** A burst's own link counts for the cost that its weight stands for, on the scale of the median edge. Any other counts for that or the noise's, whichever is less. With true weights those agree.

**Test.** Its script. The estimate is now 6.2e-11, in under 4 s of CPU time.

**Cost.** A burst that only lies beside a chain can look too harmful, by the excess of its false weights. That costs time, and biases nothing.

With noise of 3e-3, planning that point took over 100 s, where some seeds had a wrong rate in 20 s. The harmless bursts are then a rare class that can't fail by itself, so its scouts are heated until each shot has all of them. By reading, that needs no harmful burst.

[Guidance](bug-splitting_meets_a_burst_that_misleads_by_guidance.md) came next.
