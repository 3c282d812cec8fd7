# Postselected shots were shown as 0% discarded

**Found by:** a model that wrote none of the code, testing sweeps.

**How it showed:** A point with gaps discarded 74% by postselection, and `analyze` gave the rest's rate as that for no discards.

**Cause:** A point dropped its row's discards as it was read.

**Fix:** It keeps them. Every cut's share includes them, and the table and the JSON show them. A sweep's point with discards but no postselection had
shots without a right correction. The rest are biased, so it is flagged and has no rate.

**What failed:** The first version crashed the printed table, which expected a cut that discards nothing. Its test had read only the JSON.

**Test:** `tests/results/test_analysis_claims.py`: `test_uncorrected_shots_give_no_rate_and_postselected_ones_count_as_discarded`.

**Cost:** None.
