# A dead ancilla multiplied the errors of hard input

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** With `X_ERROR(0.5)` on one ancilla, a repetition code made 42 errors for PyMatching's 4. It is [the long leak](../devices/bug-a_long_leak_is_a_free_path.md), in the model's own weights.

**Fix:** Such a model gets version 4, whose half-passes match. That gives 4, and 12 under `ensemble`, whose trials are still union-find. The weight of 2 on each edge did no harm there, so we gave it no new version. [Longer shots needed one](bug-a_long_dead_check_costs_no_distance.md).

**Test:** `test_a_dead_ancilla_costs_no_distance`.

**Cost:** It has a new id, so its old rows stay apart, and a window takes one unit. One shot of 15,000 rounds at d=9 with four dead checks took 0.27 s, against 0.02. Programs still use union-find.
