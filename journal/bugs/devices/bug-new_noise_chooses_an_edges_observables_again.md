# New noise left an edge the observables of the first noise

**Found by:** a model that wrote none of the code, reading programs.

**How it showed, and why:** At distance 2, an error that `set_noise` had made 20 times likelier than its rival was a logical error. New noise brought new weights, but the effects were those of compiling.

**Fix:** `with_noise` finds the effects again. Each round whose edges then flip other things says so in its batch's note, so a run that reopens the stream with any noise reads it alike.
An outcome now waits for every edge that any noise at those places could make flip it. New noise that would need a longer wait, or takes an error without detectors across 0.5, is refused.

**What was weighed:** Letting the reader switch tables would make outcomes depend on when it reads, and a reopened run has only the last of the noises. A table in the cursor wouldn't fit.

**Test:** `test_a_programs_rounds_keep_the_choices_of_their_own_noise`, `test_new_noise_that_is_a_logical_gate_is_refused` and the script.

**Cost:** One byte for each reading, and about six for each changed edge of a round. `with_noise` traces the errors again.
