# Two loops got other windows than their unrolled text

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** With loops, the period was the loop with the most targets. Without, it was the run with the most
rounds.

**Fix:** The compiler folds the sampled rounds as it would the unrolled text's. If that gives another folding that is no longer,
it unrolls the text.

**Test:** `tests/test_phases.py`: `test_two_loops_compile_as_their_unrolled_text`, which compares the bytes.

**Cost:** Such a text is compiled three times, and `rounds_per_shot` now stretches its longest run. Such a model has another id,
so a sweep's points of it start afresh. Stored streams resume with their own model.

**Left open:** the tester's fuzzer still finds 9 of 9,458 tiny random texts that differ from their unrolled form. Four get other
rounds: in the two that were read, two coordinates could each be time, and their values are counted in the shortened sample. Five
get other edges, observables or gaps, for reasons that weren't found.
`test_of_two_times_a_loop_takes_the_same_as_its_unrolled_text` shows the first kind, and is expected to fail.
