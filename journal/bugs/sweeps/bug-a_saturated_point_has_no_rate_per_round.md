# `report.json` gave a saturated point a rate per round

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** The table said "saturated", and the report 0.154.

**Cause:** `error_rate` set the rate whatever the flag, and left it to each reader to hide it.

**Fix:** `error_rate` gives none.

**Test:** `ErrorRate.ThereIsNonePerRoundWhereShotsMayBeSaturated`.

**Cost:** None known. No round's path is touched.
