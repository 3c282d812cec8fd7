# Where units' time goes in service

**Problem.** Units take half of the CPU on 25 machines, where a fifth less in all should hold. We suspected cold caches, small jobs, legs and wake-ups.

**Method.** A small part of the big night, with 65 streams of all its kinds, on one node and four cores of a shared Xeon. A temporary trace noted each attempt's CPU time. We didn't profile thousands of streams.

| Suspect | Found |
|---|---|
| The whole gap | 72 to 74 ns a defect in service, against 64 in `bench/unit_cost.py`, at another time |
| Cold tables and branches | A job's second run takes 124 cycles a defect, not 130 |
| Legs | 6% of the time. The endless d=51 streams have 4.5% of the defects. |
| Jobs under 0.1 ms | A seventh of the jobs, and 2% of the time |
| Three units, not seven | 2% less, within the noise |
| **Repeated windows** | 0.2% with room to spare, but see below |

**Wrong guess:** that a fifth lay between the benchmark and the service.

## Repeats on a full machine

A window gets a second attempt after 2 ms without a step. That is meant for a core that its host has taken. But on a full machine every unit waits that long for its turn, and the repeats' budget goes by the number of units, not of free cores.
Seven units on four cores, at 31M defects/s, in two runs of 5 s each, in turn:

| | Repeats | CPU time of attempts that lost | Servers' ns a defect | p99, ms |
|---|---|---|---|---|
| As it is | 697, 922 | 4.8, 6.5% | 87.3, 87.5 | 168, 169 |
| Only after the full timeout | 114, 177 | 0.8, 1.7% | 84.4, 84.1 | 57, 142 |

`experiments/fewer-repeats-and-shorter-stops.patch` lets the 2 ms grow to 10 as units starve. **That form is untimed, so it isn't in the product.** It may also lengthen the tail where hosts do take cores.
`seamgrid_repeated_windows_total` on full machines would show whether it is worth having.
