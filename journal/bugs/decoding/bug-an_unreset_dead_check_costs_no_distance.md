# A dead check multiplied the errors where ancillas aren't reset

**Found by:** a model that wrote none of the code, testing clients. 0.3.0 has it too.

**How it showed:** With one ancilla at 0.5 for 200 rounds, a repetition code made 2,461 errors for PyMatching's 401.

**Cause:** A wrong result there joins detectors two rounds apart, so a model's round holds two of the circuit's. Every other edge of the free path lies within a round, and [the search for dead checks](bug-a_long_dead_check_costs_no_distance.md) followed only edges to the next.
The search for [leaks](../devices/bug-a_long_leak_is_a_free_path.md) had the same mistake: beside one unreset ancilla, a leaked check gave 601 errors for 90.

**Fix:** Both now share one search, in which edges within a round carry a path on. They give 364 and 85.

**What failed:** Counting only edges to the next round missed a shot of 30 rounds whose noise doesn't repeat, which made 38 errors for 21. In a dead check such an edge now counts twice, which gives 20.
In a leak it doesn't, since `decode_batch` would have to look at two of every three rounds, not seven. Counting every edge within a round would make graphs of one round with erasures match too, which union-find suits.

**Test:** The script, and `tests/decode/test_unreset_dead_checks.py`.

**Cost:** These models get version 6, with [its costs](bug-a_long_dead_check_costs_no_distance.md). Stored streams keep their edges.
