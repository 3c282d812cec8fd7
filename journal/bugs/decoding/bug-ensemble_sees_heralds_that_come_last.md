# `ensemble` missed heralds that come last

**Found by:** a model that wrote none of the code, testing the decoder's answers.

**How it showed:** At d=7 with 1.5% erasure, it made 41 errors where `accurate` made 16.

**Cause:** A trial decodes a few rounds, and saw only the backers in those. So the trials decoded as if nothing were erased, and outvoted the right answer. The same held for the other basis, if that is numbered first.

**Fix:** The result's edges outside the trials' slab make their offers too. That changes edges, so it holds only under [version 6](../../decisions/revised-models.md), which a model gets if a backer is over 2 rounds away. The same shots now give 12 errors.
We first meant to widen the trials' slab to the backers' reach. That is one line, but each trial of each region would then cost the whole shot.

**Test:** `test_it_is_no_worse_than_accurate_if_the_heralds_come_last`. `test_the_edges_under_far_backers` compares the kernel with both references.

**Cost:** Such a model has a new id under every rule, and a cluster takes new streams of it only once all its nodes are upgraded. Each region reads its rounds' backers once more. Other models pay nothing.
