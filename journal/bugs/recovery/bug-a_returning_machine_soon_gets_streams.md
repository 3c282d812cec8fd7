# A machine that was cut off for 2 s was shunned for 16 s

**Found by** a model that wrote none of the code, when it gave `GreyJob.*` their first limits again. All six failed. No answer is wrong, and no stream is late meanwhile: the other machines carry the load.

| Fault | First limit | Seconds until it has two streams, rounded up |
|---|---|---|
| A kill | 6 | 9 |
| A generator's crash | 5 | 9 |
| Two machines lose power | 8 | 10 |
| A pause of 2 s | 12 | 15 |
| A silent cut of 2 s | 12 | 18 |
| Stalls of 40% for 6 s | 6 | 13 |

**Cause:** 8c8b6761 raised the first probation from 2 s to 8 s, and 437f062a applied it to a generator that has ended. Both were on purpose, and the manual gives the 8 s. Only the limits of 12 s leave room for that.
Those fail because a shunned machine's probation starts when its *fading mean* of lateness is back within bounds (`late_until_` in `Crew::judge`), not at its last delay.
In the cut's trace, the machine is shunned for 16.2 s.

**Fix:** A first probation counts from the last delay: after 8 s without any, the means are forgotten. The pause and the cut then meet their 12 s. The other four limits can't be met with a probation of 8 s.

**Cost:** A machine that stalls every 10 to 15 s can get streams back once more, before its probation doubles.

**Test:** Its script, which runs the cut with its first limit in the simulator. The six tests allow their first limit plus the probation of 8 s, where they allowed 25 s.
