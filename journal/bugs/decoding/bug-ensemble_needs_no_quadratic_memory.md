# `ensemble` took memory by the square of the rounds

**Found by:** a model that wrote none of the code, testing the decoder's answers.

**How it showed:** One shot at d=13 whose heralds come last took 2.1 GB and 10 s.

**Cause:** Each such herald is a round. Rounds share their tables by a key that lists all rounds within the backers' reach, and that was the whole shot. Each round also searched all those rounds for the edges that it backs.

**Fix:** Past a reach of 32, rounds share nothing and have no key. One index gives the edges that a round backs. Giving such heralds no rounds of their own would change every rule's edges, so we didn't.

**Test:** `test_heralds_that_come_last_take_no_quadratic_memory`. The first case now takes no more than `accurate`, 76 MB at most.

**Cost:** None. No edge changes.
