# A fit joined different circuits

**Found by:** a model that wrote none of the code, checking reports against the program.

**How it showed:** Two folders with the same file names had Λ = 5.73 and 2.50, and together got 5.16.

**Cause:** Curves were formed from the settings alone, which leave out `file` and `noise_id`.

**Fix:** Where circuits collide, their folder or the pattern of their names becomes a setting. A curve that still has two circuits
at one setting gets no fit, and the reason names them.

**Test:** `test_two_sets_of_circuits_get_a_fit_each`, `test_a_corrected_file_is_not_fitted_with_its_old_self`.

**Cost:** Results that hold a file before and after an edit have no fit for that curve until one row is left out.
