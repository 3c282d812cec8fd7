# `analyze` joined two releases' rows for a dead check

**Found by:** a model that wrote none of the code, testing clients and figures.

**How it showed, and why:** 0.3.0 ran d=5 and this release d=7, and their fit gave Λ = 66 for 20. `analyze` knows that 0.3.0's rows hold up to version 4, but [our fix](../decoding/bug-a_dead_ancilla_costs_no_distance.md) had since given that version to more models.

**Fix:** They [have version 6](../decoding/bug-a_long_dead_check_costs_no_distance.md), so version 4 again means what it did in 0.3.0.

**Test:** The script.
