# A very quiet patch got a point "too low even to split"

**Found by:** a model that wrote none of the code, testing the fixes to splitting.

The point's rate was 1e-8. [The entry on patches that can't matter](bug-splitting_starts_whichever_patch_comes_last.md) has the cause, the fix and the cost. Its test has the case `long`.
