# `status` named a healthy machine as slow, and missed a slow one

**Found** by [a run of the grey table](../../decisions/busy-hosts.md#the-grey-table-at-80), on a host whose load was about 75. It named a healthy machine twice, and missed a flapping and a slowed one for 10 s.

**It didn't repeat on quiet cores.** `bench/grey_table.py calm flaps link10 cpu10 cpu60 --scale 0.4` ran three times on each of c689fd7a and fcde703c, with four cores a machine.

| Fault | c689fd7a named it after, s | fcde703c |
|---|---|---|
| None | Nobody | Nobody |
| Flaps | 2, 2, 2 | 2, 2, 2 |
| Link of 10 Mbit/s | 6, 4, 2 | 2, 2, 2 |
| CPU 10% | 2, 2, 2 | 2, 2, 2 |
| CPU 60% | Not in 10 s | Not in 10 s |

No healthy machine was named in those 30 rows. So the likely cause is that the busy host did slow the "healthy" machines, which wasn't measured.
A machine with 60% of its CPU still goes unnamed at this load. It held in five runs of six, and `status` names only one that is much slower than most.

Nothing was changed. The table is the test, and needs quiet cores, so CI doesn't run it.
