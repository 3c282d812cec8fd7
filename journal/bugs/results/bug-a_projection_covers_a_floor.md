# A projection misses a floor: no fix is possible

**Found by** the model that wrote [the projections](../../decisions/projections.md).

**How it shows.** A floor of 1e-9 lies above the interval for the furthest distance.

**Why.** It adds a tenth of an error to each point's 1e8 shots, so the rows with and without it are alike. An interval that covered every such floor would never fall much below the lowest measured rate, and would be no projection.

**What is printed.** The table gave such a distance like any other figure. It now ends in "if no floor", unless measured distances lie on both sides. The JSON's `caveat` says the same. This is a limit of the method, which `docs/analysis.md` states.

**Tests.** Its script, in `tests/bugs/limits`, and `test_the_json_and_the_table_say_that_a_projection_sees_no_floor`.
