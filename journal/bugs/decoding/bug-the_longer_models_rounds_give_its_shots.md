# A longer model's `rounds` gave other shots than its own

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** It followed [the manual's remedy](bug-rounds_per_shot_counts_the_circuits_rounds.md), and 1,000 shots gave 1,009, half of them wrong. Where a round holds two passes, circuits of 99 and 100 passes both have 50 rounds, with different ends.

**Fix:** `Model.rounds` and `ShotLength::of` carry the number of detectors, and a shot that would have another is refused.

**Test:** `test_a_longer_models_rounds_give_its_shots_or_are_refused`.

**Cost:** The `rounds` of an unrelated model need `int()`.
