# A circuit's own readout noise, as soft input, changed edges

**Found by:** a model that wrote none of the code, testing devices.

**How it showed, and why:** Soft readout got the circuit as Stim prints it, with six digits. Those can fall in another level than the probability itself, as for 5/256.

**Fix:** Decoders and devices pass the exact text, as programs do.

**Test:** `test_the_circuits_own_readout_noise_of_many_digits_changes_no_edge`, seen failing without the fix.

**Cost:** None.
