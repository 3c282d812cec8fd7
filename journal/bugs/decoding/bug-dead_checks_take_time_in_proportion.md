# Long-dead checks take a time that grows with its square: not fixed

**Found by:** models that wrote none of the code, testing the fixes for [leaks](../devices/bug-a_long_leak_is_a_free_path.md) and [dead checks](bug-a_long_dead_check_costs_no_distance.md).

**How it shows:** At d=15 with 16 dead checks, 16,000 rounds take 6.5 s as one shot, and 0.43 s as 32.

**Cause:** A region that touches a free path holds all of it, and each defect beside the path makes the matcher visit that region again.
PyMatching is slower still: 18 s for our 0.2, on 2,000 shots of a repetition code with a check dead for 600 rounds.

**What was weighed:** We guessed that forming blossoms took the time, which could be spared without changing an edge. A profile gave it a tenth. The rest is spread over flooding, surveys and changes of rate, so it would take a matcher that treats a free path as one vertex.
Going back to union-find makes 25 times the errors, which is worse.

**Test:** The script of this name in `tests/bugs/limits`.
