# Weights that decide, far from a graph's joining weight, are flattened

**Found by:** the model that made [the joining weight](bug-a_tail_of_heavy_weights_flattens_no_light_ones.md), in its random graphs.

**How it showed:** Two of about 480 graphs had about 17 times PyMatching's errors, as in 0.2.0. In one, a seam of weights 2 to 15 crossed a bulk of chances near ½. In the other, scattered light
edges lay beside two kinds of forbidden ones.

**Cause:** The decoder's weights span 50 to 1, and a graph in any unit doesn't say which part of a wider range decides.

**Not fixed.** Other shares and limits only move the loss to other graphs. The cheapest logical path would tell, but a check matrix needn't name its logical operators.

**Script:** `tests/bugs/open/a_heavy_seam_keeps_its_ratios.py`.
