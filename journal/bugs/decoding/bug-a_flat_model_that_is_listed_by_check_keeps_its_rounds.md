# A flat error model that is listed by check takes its width for its rounds

**Found by** the author of [an earlier fix](../log/bug-stated_rounds_go_by_the_coordinates.md), who listed it as left over.

**How it shows.** A memory of 4 checks in 31 layers lists its detectors check by check. A stated 3 rounds gets a warning with both readings, and no refusal.

**Why.** An error model has no measurements, so only its coordinates and its order can show time. With time as its first coordinate, this one is the very text of a stability experiment of 31 checks in 4 layers, listed by round, with time last. For that, 3 is right.
With the coordinates swapped it is that experiment with time first, which is allowed too. So either refusal would turn away a true count, and its user would have no other to state.

**Fix.** Neither number is refused, and neither gives [a rate per round until the user insists](../../decisions/stated-rounds.md#a-warning-was-not-enough).

**Test.** `test_unconfirmed_rounds_give_no_rate_per_round_until_the_user_insists`.
