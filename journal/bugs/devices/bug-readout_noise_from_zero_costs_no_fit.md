# A sweep of readout noise from 0 lost its fit

**Found by** a model that wrote none of the code, testing the fixes to results. [Leaving out a perfect last round](../results/bug-a_perfect_last_round_costs_no_fit.md) caused it.

**Cause.** Only files with readout noise have that round left out of their repeats. So files of one length got two, and passed for two curves.

**Fix.** When lengths are compared with each other, that round counts again. Whether they follow the distance is judged as before.

**Test.** Its script, in `tests/bugs/fixed`.

**Cost.** Files with equal steps in time, whose repeats are those steps or one fewer, share a curve.
