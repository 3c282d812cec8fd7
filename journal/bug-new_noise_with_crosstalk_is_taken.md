# New noise with crosstalk can be refused, though it compiles by itself: not fixed

**Found by:** a model that wrote none of the code, testing [the wider cover](bug-a_program_compiles_with_crosstalk.md). It met one such program in 111, and 0.3.0 has it too.

**How it shows, and why:** `with_noise` says that the graph "depends on blocks that came long before". The first noise chooses the cover, and the new one needs the wider.

**What was weighed:** A run's rounds name the slots of its cover, so new noise can't have another. A wider cover for all would change stored programs' models, and hold every outcome back by two more rounds.
Giving each round the weights of the first with its context might do, since only weights differed where we looked. That wasn't built.

**Way round:** Compile the noise that is refused, and give the other by `with_noise`.

The script is in `tests/bugs/open`. It is a smaller case than its finder's.
