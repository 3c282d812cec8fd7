# A good code beside a very noisy one is flattened

**Found by:** a model that wrote none of the code, testing the numbers. [The fix for biased codes](bug-a_biased_code_keeps_the_ratio_of_its_two_weights.md) ended its plain form.

**How it shows:** Most of a check matrix has chances near 40%, with erasures or a spread, and a better code or region in it decides the errors. It makes several times the errors of PyMatching and of 0.2.0.

**Cause:** The noisy edges set the joining weight. The lightest keep the scale from shrinking, so the better edges between 4.6 and 12 times that weight are capped to one value. 0.2.0 left those out, and its last resort kept their ratios.

**Not fixed.** Shrinking the scale in spite of the lightest edges helps here, but cost other graphs with erasures up to eight times the errors.

**Script:** `tests/bugs/open/a_good_code_beside_a_noisy_one_keeps_its_ratios.py`.
