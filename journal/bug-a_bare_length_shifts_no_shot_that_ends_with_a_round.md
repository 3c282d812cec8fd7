# A bare length shifted the shots of a circuit that ends with a round

**Found by** a model that wrote none of the code, testing devices, as a lead. c689fd7a has it too.

**How it showed.** A circuit has 19 noisy rounds, and then data noise and a perfect round. `rounds_per_shot=20` made shots one round longer than the circuit's, so each began later than the last. The same held for a circuit whose detectors end with its loop, where every user counts the passes.

**Cause.** A model's last two layers form one round, since the second is usually the data's readout. Here it is a round of the checks, so the model has one round fewer. [The check](bug-a_circuit_without_coordinates_keeps_its_own_length.md) knew only of one round more.

**Fix.** Devices and producers refuse a bare number if the circuit's last detectors are of a pass of its loop, or of the loop's measurements once more after new noise. The model's own length is still taken, since it gives the very circuit.

| Other option, weighed and not built | Why not |
|---|---|
| Count that round | It would silently change the shots of programs that count the model's rounds, as the manual says. |
| Refuse if the checks are measured with new noise more often than the model has rounds | It also refuses a noisy preparation, and a perfect round after a loop that ends with noise. Their users count as the model does. |

**Test.** `test_a_bare_length_is_refused_if_the_last_round_passes_for_the_readout`.

**Cost.** A bare number that counted such a model's rounds rightly is refused too, unless the stream has that length. A bare length has its circuit parsed once more.

**What remains.** An error model or a `Model` has no measurements, so nothing shows what its last layer is. There a number counts the model's rounds.
