# New noise with crosstalk was refused, though it compiles by itself

**Found by:** a model that wrote none of the code, testing [the wider cover](bug-a_program_compiles_with_crosstalk.md). 0.3.0 has it too.

**How it showed, and why:** `with_noise` said that the graph "depends on blocks that came long before". The first noise chooses the cover. Under the new one, some weights depended on a round beyond its reach, so rounds that must be alike were not.

**Fix:** If the new noise has the program's edges but its rounds don't fit together, each takes the weights of the first round with the same blocks around it. The check of joins follows as before. Only noise that was refused takes this step.

On generated surface codes with crosstalk, 26 of 1,724 changes of noise were refused, and now none of 3,650. On 35 that needed the wider cover, the errors were 0.96 to 1.05 times those of a program compiled with that noise.

**What was weighed:** A run's rounds name the slots of its cover, so new noise can't have another. A wider cover for all would change stored programs' models, and hold every outcome back by two more rounds.

**Test:** The script, which is a smaller case than its finder's, and `test_crosstalk_that_needs_a_wider_cover_is_decoded_well`, also on a cluster.

**Cost:** A few weights of such noise are those of a like round. Nothing is added to a round's path.
