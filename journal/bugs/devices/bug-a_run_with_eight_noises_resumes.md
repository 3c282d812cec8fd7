# A program couldn't be resumed after eight noises

**Found by:** a model that wrote none of the code, testing devices.

**How it showed, and why:** Each `set_noise` and each opening took a fresh side stream, even if one kept that very model. So eight openings with one noise used them all up (`a_program_resumes_with_the_same_noise`).

**Fix:** A run knows each side's model, also from the notes, and uses the one that matches. On opening, a side counts as used up to its last batch, and not to the stream's end.

**Test:** `test_a_run_resumes_with_the_same_noise_any_number_of_times`, seen failing without the fix. `test_new_noise_is_saved_with_the_rounds` had reached the limit with one noise, and now takes nine.

**Cost:** None.
