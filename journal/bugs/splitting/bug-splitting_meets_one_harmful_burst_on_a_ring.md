# Splitting missed one harmful burst among very many harmless ones

**Found by** a model that wrote none of the code, reading splitting. Another reproduced it.

**How it showed.** A repetition code of distance 11 has one burst of four links, which gives it a rate of over 2e-13. With 100,000 harmless bursts of the same size and chance, it got 6.8e-16 ± 7%. With 3,000 the estimate was right, and took 50 times as long as with none.

**Cause.** [Faults of one size and chance](../../decisions/rare-faults.md) were taken to be about equally harmful. No run drew the one that mattered, so all agreed.

**Fix.** Each burst of three edges or more gets the cost of the cheapest chain through it, with its own edges free. [That became its margin](bug-splitting_meets_a_harmful_burst_beside_a_shorter_code.md). Those that are cheaper by 2 than 99% of their size get a size of their own, and so a rare class. That is done up to three times. Classes can't bias a run.

| Other option | Why not |
|---|---|
| Runs large enough to draw each burst | Every run would pay for every burst. Not built. |
| A class for each cost | Ordinary bursts would pass the limit of 200 combinations. Not built. |
| Search only near the burst, and from the boundary | Built first. A ring still got at most 1.2e-15, for over 2e-13. |

**Tests.** Its script, and `test_one_harmful_burst_counts_among_very_many_harmless_ones`, which decodes every pattern for its truth. Without the fix it gets 0.003 of that.

**Cost.** One search for each burst and observable, when a point is planned. Without a boundary it covers the whole component, for each of the burst's edges. That wasn't timed on a large torus. Noise without such bursts keeps its estimates.

[A decoder's false weights](bug-splitting_meets_a_burst_on_links_that_are_trusted_too_much.md) came later.
