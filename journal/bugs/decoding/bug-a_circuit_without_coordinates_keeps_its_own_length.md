# A circuit's own count of rounds shifted its shots

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** Without coordinates, a small circuit of 25 rounds gets a model of 26. `rounds_per_shot=25` then made 1,039 shots of 1,000. The check compared only the thickness of rounds.

**Fix:** A bare number is refused if such a model has more rounds than its detectors fill. Of 30 circuits without coordinates, that holds for just the three that have a round more. Refusing all 30 would have gained nothing.
At first it passed over models of one length, as another tester showed.

**Test:** `test_a_circuit_without_coordinates_keeps_its_own_length_or_is_refused`.

**Cost:** None known. With an error model or a `Model` for a producer's source, a number still counts the model's rounds.
