# A device that was given a `Model` joined two shots

**Refused now.** A model that wrote none of the code found it, testing [the check of `rounds_per_shot`](../decoding/bug-rounds_per_shot_counts_the_circuits_rounds.md).

A circuit without resets has two passes in each round of its model. With `rounds_per_shot` as a count of passes, 1,000 shots became 527.

**Cause.** The check took a caller who gives a `Model` to count its rounds.

**Fix.** It always applies. Such a caller must now give a model's `rounds`, and not a bare number.

**Test.** `test_a_length_that_could_count_passes_or_rounds_is_refused`.
