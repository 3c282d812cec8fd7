# `analyze` refuses files of regular lengths

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to results.

Floquet files of d/3 periods got no fit. Keeping files of other lengths apart caused it.

**Cause, as read.** `mixed_lengths` goes by the model's layers, which aren't rounds.

**Test.** `tests/bugs/open/files_whose_rounds_follow_the_distance_get_their_fit.py`.
