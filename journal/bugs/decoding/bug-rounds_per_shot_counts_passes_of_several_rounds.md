# `rounds_per_shot` was unchecked for passes of several rounds, and in C++

**Found by:** the author of [the first fix](bug-rounds_per_shot_counts_the_circuits_rounds.md).

**How it showed, and why:** With two rounds in a pass, a count of passes made shots half as long, without a word. The check knew only rounds of several passes, and only Python made it.

**Fix:** One check in C++ serves both languages, and refuses a bare number whenever a circuit's pass isn't one round. `ShotLength::in_model_rounds` says what a number counts.
Stim often puts two rounds in a pass of an error model, whose user counts neither, so there it still takes the number.

**Test:** `tests/devices/test_shot_lengths.py`, which reaches the check through the C++ `Device`, and the script.

**Cost:** A program that rightly counted the model's rounds there must say so for a new stream.
