# A program ignored likely errors without detectors

**Found by:** a model that wrote none of the code, testing programs.

**How it showed:** With `E(1)` on a logical operator, a program and a device differed in every shot.

**Cause:** A program knew only its edges' effects, and so had no constant observables.

**Fix:** Each block has the bits that such errors flip, and each use starts with them. A block whose likely error has detectors in only some of its uses is refused, with a remedy.

**Test:** `test_a_program_follows_likely_errors_without_detectors`.

**Cost:** A shot of such a program that c689fd7a had begun to read is marked `failed`.
