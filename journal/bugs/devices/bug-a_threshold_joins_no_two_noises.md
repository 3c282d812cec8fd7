# A threshold was fitted across different bulk noise

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** d = 5 at `p_bulk` 0.001 and d = 9 at 0.003 got a threshold of 0.078, with no word of `p_bulk`.

**Cause:** Any number with one value for each distance was taken to follow the distance, and such settings were left out of the
fit's name.

**Fix:** A key that names a noise never follows the distance. Any other setting that does is in the name.

**Test:** `test_a_threshold_joins_no_two_noises_and_names_what_else_differs`.

**Cost:** A noise under a key of another name is still joined, but shows in the name.
