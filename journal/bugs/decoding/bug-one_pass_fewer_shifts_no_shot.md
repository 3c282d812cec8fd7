# A bare length shifted the shots of a circuit whose detectors end with its loop

**Found by** following a lead of a model that wrote none of the code, testing devices. c689fd7a has it too.

**How it showed.** The loop has 20 passes, and no detector follows it. `rounds_per_shot=40` made shots of 41 passes, so each began later than the last.

**Cause.** A model's last two layers form one round, since the second is usually the data's readout. Here it is a pass, so the model has one round fewer. [The check](bug-a_circuit_without_coordinates_keeps_its_own_length.md) knew only of one round more.

**Fix.** Devices and producers refuse a bare number for such a circuit. Counting that pass instead would silently change the shots of programs that count the model's rounds.

**What failed.** Another tester broke the first fix twice.

- It took the model's own length, 19, which is also a count of passes.
- It also refused the lead's own circuit: 19 passes, and then data noise and a perfect round. Some call that 20 rounds, and get shifted shots. But its loop's passes and its model's rounds are both 19, so the manual has only that reading, and right programs of 0.3.0 were refused. The same circuit and number are right for one user and wrong for the other, so that part was undone.

A third tester showed that the second fix missed a closing round that has the last pass's time. So a model whose last round holds two passes, beside all that follows the loop, is refused too.

**Tests.** Its script, `a_closing_round_at_the_last_pass_time_shifts_no_shot`, `a_count_of_noisy_passes_is_taken_as_before`, and `test_a_bare_length_is_refused_if_the_last_pass_is_taken_for_the_readout`.

**Cost.** A bare number that counted such a model's rounds rightly is refused too, unless the stream has that length.

**What remains.** An error model or a `Model` doesn't show what its last layer is. There a number counts the model's rounds.
