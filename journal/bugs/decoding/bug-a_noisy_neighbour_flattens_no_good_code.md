# A very noisy patch flattens a good one that an edge joins to it

**Found by:** a model that wrote none of the code, testing [the fix](bug-a_good_code_beside_a_noisy_one_keeps_its_ratios.md) that caused it.

**How it shows, and why:** One heavy edge joins a good patch of distance 9 to one with chances of 30 to 45%. The good one makes 871 errors, where 0.2.0 makes 283 and PyMatching 245.
By reading, the first logical operator to percolate sets the scale of the whole component.

**Fix:** The fits are gone, and such a graph is [decoded by its true ratios](../../decisions/true-ratios.md).

**Test:** `tests/decode/test_python_graphs.py`: the test of this name, seen failing without the fix.
