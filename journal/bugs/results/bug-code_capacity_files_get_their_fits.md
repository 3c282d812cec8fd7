# Code-capacity circuits lost their threshold and Λ

**Found by:** a model that wrote none of the code, testing the fixes to results.

Toric codes of one round had their y taken for time, so their lengths seemed to differ. [The entry on files' lengths](bug-files_whose_rounds_follow_the_distance_get_their_fit.md) has the change that caused it, the fix and the cost. Its test has the case `one_layer_of_noise`.
