# `rounds_per_shot` silently counted other rounds than the circuit's

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** Where ancillas aren't reset, edges skip a round, so each of the model's rounds holds two of the circuit's. `rounds_per_shot=30` on a circuit of 30 rounds made shots twice as long, and 1,000 shots gave 510, of which 102 were wrong.

**Fix:** If a round of the model holds more than one pass of the largest loop, a device or a producer refuses a bare number. It takes some model's `rounds`, whose type says what it counts, and any number with a `Model`.

**Test:** `test_a_length_that_could_count_passes_or_rounds_is_refused`, seen failing without the fix.

**Cost:** A program that rightly counted the model's rounds there must now say so in one of those ways.

**What was weighed:** Counting passes instead would silently change such a program's shots.

Passes of several rounds, and C++, [came later](bug-rounds_per_shot_counts_passes_of_several_rounds.md).
