# The junction

**Roofline.** Two windows that agree leave nothing to do, and a disagreement costs its path, a few dozen edges. So a junction should take about a microsecond.

**Problem.** Version 1 dropped the windows' edges within the junction's round, and ran union-find on what that left: about 200 defects at d=51. In 13% of windows at
0.5% noise an odd number lay near the seam, and one cluster flooded most of the round to reach a boundary 50 edges away. That took 350 µs, on one unit, after all
else was done. It showed as the slow windows of a traced grid, whose whole time was 300 µs.

**Decision.** Keep the later window's edges in that round, so that only the two windows' disagreement is left. It is nothing in 65 to 80% of junctions, and was at most
14 defects in the prototype's runs. Match those by tables of distances, which needs no growth.

| Option, in the prototype, at d=51 and 0.5% | Mean | p99 | Verdict |
|---|---|---|---|
| Version 1 | 67 µs | 612 µs | |
| Keep the edges, and run union-find on the rest | no quicker | | A lone defect still floods the round. |
| **Keep the edges, and match by eight landmarks** | 1.0 µs | 8.9 µs | Chosen. A split window took 15% less time under `plain`, and 6% less under `correlated`. |
| Walks guided by the sum of the landmarks' differences, not the largest | | | They got stuck in 70% of pairs, against 0.3%. |
| Sixteen landmarks | | | No error count changed. |

Logical errors did not rise on five circuits, and fell by five standard errors on one without a seam. Paths weigh 2 to 11% more than exact ones at 0.5%, and up to 44% more at d=15 and 0.1%.
Nearly all changes of class come from keeping the edges. The product's windows and junctions together are [measured against whole shots](windows.md#sizes-from-the-probabilities).

**Where the product differs.** The prototype gave more than 32 defects back to union-find, which would have kept closed slabs in the kernel for that one case. Here the greedy step takes
any number, and may send a defect to the boundary at twice its depth: without that choice, more than eight defects near boundaries would be paired across the code. Groups of 256 keep the
time linear. Such counts come only from a failed segment or a buffer that is far too short. We didn't measure the accuracy there.
