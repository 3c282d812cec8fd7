# Files of d noisy rounds and a perfect one got no fit

**Found by:** a model that wrote none of the code, testing the fixes to results.

They counted as d + 1 rounds. [The entry on files' lengths](bug-files_whose_rounds_follow_the_distance_get_their_fit.md) has the change that caused it, the fix and the cost. Its test has the case `with_a_perfect_round`.
