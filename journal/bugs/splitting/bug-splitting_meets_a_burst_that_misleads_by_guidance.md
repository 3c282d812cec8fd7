# Splitting missed a burst that only guides the decoder astray

**Found by** the author of [the ranking by margins](bug-splitting_meets_a_burst_on_links_that_are_trusted_too_much.md), trying what it had left.

**How it showed.** A `decoder_dem` has a guide for each of 20 links of 21. One burst fires all those guides, and 111,930 others as many harmless edges. One seed of three gave at most 1e-26, for over 9e-12. The others had no rate after 80 s.

**Cause.** That burst touches no chain, so it had no margin.

**Fix.** Under a rule with guidance, a link that one of the burst's edges backs costs only what that edge offers it.

**Test.** Its script. All three seeds pass.

**Cost.** More starts for each search. At d=9 with 1,000 bursts of 12 edges, an estimate took 9.3 s of CPU time for 6.5 s, and with 5,000 of 4 edges 9.5 s for 12.9 s. Those are single runs, on busy cores.

**What remains.** Heralds that a burst fires count only as far as they are edges of its correction. Bursts of two edges aren't ranked, since ordinary noise has very many. See [what no method can promise](../../decisions/few-faults.md#what-no-method-can-promise).

No case that fails is known now, so none has a script. Three more were built. A harmful burst of two edges among 44,550, and one among bursts that only false weights make harmless, were estimated rightly. One of two edges among 2,100, on 608 detectors, had only 12 runs and no rate after 651 s of CPU time. c689fd7a got it right in 43 s. Such bursts are not ranked, and why its runs are so large was not traced.
