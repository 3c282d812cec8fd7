# A program ignored an observable's Pauli targets

**Found by:** a model that wrote none of the code, testing published circuits.

**How it showed:** With `OBSERVABLE_INCLUDE(0) Z0`, a program predicted 0 for every shot, and 249 of 1,000 were wrong.

**Cause:** A program hides its observables from Stim, which would refuse random ones, and traces them itself. `BackTracer::include` took only `rec` targets, though the parser accepts Paulis.

**Fix:** The tracer multiplies each Pauli target into the parity. Frames were already products of Paulis and results, so nothing else changed.

**Test:** `test_a_program_follows_pauli_targets`, against Stim's own flips and PyMatching's errors, for X, Y and Z, with signs, repeats and results beside them.

**Cost:** A cursor that c689fd7a saved in mid-shot for such a program lacks the flips that it ignored. The rest of that one shot is marked `failed`, and later ones are right (`test_a_programs_shot_whose_flips_were_ignored_fails`).
