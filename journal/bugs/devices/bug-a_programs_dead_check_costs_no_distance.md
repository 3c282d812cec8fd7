# A dead check multiplied a program's errors

**Found by:** a model that wrote none of the code, testing clients and figures.

**How it showed, and why:** With one ancilla at 0.4, a program made 79 errors where a decoder made 20, and at 0.45 it made 138 for 44. [The fixes for dead checks](../decoding/bug-a_long_dead_check_costs_no_distance.md) had left programs with union-find.

**Fix:** Such a program's model gets version 6 too, and so does new noise with a dead check. At first that held only if the program had started with one, as another tester showed. It now makes 20 and 44. A run that 0.3.0 stored keeps its model and its edges.
Its model shows only about ten successive rounds of a short block, so 8 edges count as dead there.

**Test:** The script, and `tests/devices/test_program_dead_checks.py`.

**Cost:** Such a program, or such new noise, needs upgraded nodes. A run keeps the windows of its first noise, so give it a `buffer` as long as a check may stay dead.
