# `await observable(k)` never ended if its shot was sealed before it had a round

**Found by:** a model that wrote none of the code, reading programs.

**How it showed, and why:** It looked again only after an update, and such a seal gives none.

**Fix:** A seal wakes the reader, and the wait looks at the outcome whenever it wakes.

**Test:** `test_a_seal_ends_the_wait_for_an_outcome_of_a_shot_without_rounds`.

**Cost:** None.
