# Checks that are dead for a few rounds cost union-find up to twice the errors

**Found by:** a model that wrote none of the code, testing clients.

**How it shows:** With two checks of a surface code dead for 12 rounds, `plain` makes 207 errors for PyMatching's 123. Five other choices of checks gave 1.04 to 1.4 times.
Its finder's shot of 5 rounds gave 63 for 27, and 75 by soft input. One with many results at 0.3 gave 144 for 94. With one check dead for 4 to 15 rounds, the default rule made fewer than uncorrelated PyMatching in all 16 cases that we ran.

**Cause:** Union-find pays for each edge, however light. Only [paths of 16](../../../docs/models.md#dead-checks), or leaks of 8, are matched exactly.

**What was tried:** Counting paths of 8 left both of the finder's cases. Counting those of 3 cured the first by hard input, 19 for 18, but not the second.
Any model with a few erasures in a row would then leave union-find, lose the trials of `ensemble`, and take one unit for a window. So it wasn't kept: this is the accuracy of union-find, and the counts are right for the rule that they name.

The script is in `tests/bugs/limits`.

**Fixed later** for hard input: a path of 4 edges that are quite dead is [matched, with bundles](../../decisions/dead-checks.md). The script's case fell from 137 errors to 56, for PyMatching's 76, and takes about 15 times as long. Soft leaks of under 8 rounds stay as they were.
