# A second shot length removed the first one's fits

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** Adding shots of 10 rounds to shots of 3d rounds removed all six fits.

**Cause:** One wording, by value or by ratio, was chosen for all points.

**Fix:** The fewest words that name every point are chosen from both wordings. A point that fits two lies on both curves.

**Test:** `test_a_second_kind_of_shot_length_removes_no_fit`.

**Cost:** None known. No round's path is touched.
