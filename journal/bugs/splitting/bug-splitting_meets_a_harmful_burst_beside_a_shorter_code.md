# Splitting missed a harmful burst beside a shorter code

**Found by** a model that wrote none of the code, testing the fixes to splitting. c689fd7a has it too.

**How it showed.** Repetition codes of distance 17 and 9 share a circuit. One burst covers eight links of the first, and 104,040 harmless ones a link of each. The interval ended at 2.9e-13, and the truth is over 8.5e-11.

**Cause.** [Bursts were ranked](bug-splitting_meets_one_harmful_burst_on_a_ring.md) by what they leave of a chain. The harmless ones leave eight links, and the harmful one nine. But a shot fails once its faults outweigh the rest of the chain. So the first need four more faults, and the second one.

**Fix.** A burst's *margin* is the cost of a chain's other links less that of its own, for the chain where that is least. The search counts an own edge as negative, once. It is no exact search, since that would be a matching, and it visits a place at most 32 times.

| Other option, weighed and not built | Why not |
|---|---|
| Rank for each observable | Both codes may have one observable, or be joined. Margins compare across observables as they are. |
| Keep the search, and subtract the own links on the chain that it finds | A free edge is as cheap to skip as to take, so ties would hide a burst that lies across the chains. |
| Decode each burst with hot shots | Heat suits the noisiest code, and hides what a burst does to a quiet one. |

**Tests.** Its script, and `test_a_harmful_burst_counts_though_harmless_ones_touch_a_shorter_code`, which decodes every syndrome for its truth. `bench/splitting.py hidden` draws such cases at random, and [has its counts](../../decisions/splitting-parts.md#checks).

**Cost.** None that shows. CPU seconds to 25%, in one run each on busy cores:

| Noise | Before | Now |
|---|---|---|
| d=9, with 5,000 bursts of 4 edges | 13.5 | 13.7 |
| d=9, with 1,000 bursts of 12 edges | 9.1 | 6.1 |
| A 16×16×16 torus with 4,096 bursts | 48.5 | 49.6 |

Ranking bursts at all had doubled such a torus's time, and still does.

[A decoder's false weights](bug-splitting_meets_a_burst_on_links_that_are_trusted_too_much.md) came next.
