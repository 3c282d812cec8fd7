# A projection misses a floor: no fix is possible

**Found by** the model that wrote [the projections](projections.md).

**How it shows.** A floor of 1e-9 lies above the interval for the furthest distance.

**Why.** It adds a tenth of an error to each point's 1e8 shots, so the rows with and without it are alike. An interval that covered every such floor would never fall much below the lowest measured rate, and would be no projection.

**Test.** Its script, in `tests/bugs/open`.
