# A curve joined files of other lengths

**Found by:** a model that wrote none of the code, testing sweeps.

**How it showed:** Files of 3, 10 and 21 rounds at d = 3, 5 and 7 gave Λ = 2.57, for 4.46.

**Cause:** Curves went only by stated rounds, though each `noise_id` ends in the file's layers.

**Fix:** Files that state no rounds are fitted, and joined by a line, only if their layers are equal, or a multiple of d with one offset of up to two.
Layers that are two rounds thick are rounded up. The refusal lists the lengths.

**Tried or weighed, and dropped:** Making the layers a setting: any rising lengths would then follow the distance, like a count of qubits, and be
joined again. The first version guessed that layers are the rounds plus one, and refused a plain repetition code. Measured on 15 families, they are
the rounds, half of them without resets, or d - 2 where they run along space.

**Test:** `tests/results/test_analysis_claims.py`: `test_files_without_stated_rounds_are_joined_by_their_measured_lengths`.

**Cost:** Layers misjudged files both ways, so [the files themselves are now measured](bug-files_whose_rounds_follow_the_distance_get_their_fit.md).
