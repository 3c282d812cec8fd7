# A shared seed joined two releases' rows in one curve

**Found by:** a model that wrote none of the code, testing the fixes to results.

Two users had `seed = 1`, and one had counted her row under 0.2.0. The first fix for [a family's two curves](../sweeps/bug-a_floquet_sweep_keeps_its_smallest_distance.md) caused it. That entry has the cause, the fix, the test and the cost.
