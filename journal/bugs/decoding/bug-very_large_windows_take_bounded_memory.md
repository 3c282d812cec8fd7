# Memory under very large windows was never measured

**Found by:** a model that wrote none of the code, reading the journal. Nodes had reached 16 GB under `wide-night` before [the last cures](../../decisions/grids-in-service.md#very-large-windows).

**What was measured:** That workload's twelve streams of distance 45 and 51 in the X basis, for three users at three times their rates, on three nodes of one
unit for ten minutes. That is about twenty times what they decoded. The figures are proportional set sizes, from one run on a busy machine, before the fixes of [long strings](../log/bug-a_long_string_stalls_no_other_stream.md).

| After | Each node, MiB | Each unit, MiB | All |
|---|---|---|---|
| 1 min | 596 to 640 | 750 to 1,002 | 4,544 |
| 3 min | 616 to 691 | 961 to 1,087 | 5,062 |
| 6 min | 638 to 717 | 1,014 to 1,057 | 5,108 |
| 10 min | 693 to 738 | 990 to 1,060 | 5,177 |

No sample passed 5,250 MiB. Producers were refused, no round was wrong or missing, and the backlog was gone 25 s after the clock stopped.

**Cause:** No leak. Each worker keeps the scratch of its largest window, so a node of 16 units can come to 16 GB.

**Fix:** None was needed for a bound. [The units' page](../../../docs/internals/units.md#bounds) now states it. There is no test, since a plateau takes minutes to show.

**Left open:** Speed. A defect took 1,467 ns in this overload, over ten times the night's. The cause wasn't traced.
