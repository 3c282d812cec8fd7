# How long a parcel waits before another unit is woken

**Problem.** Under the night, units slept and woke 8,000 to 9,400 times a second, and the system took 10 to 16% of their time. A wake-up costs both sides about 27 µs, and the woken unit's caches are cold.
Parcels of many streams come in bursts, one for each turn of the node's loop, and each 0.3 ms of a burst woke a unit.

**Decision.** While 32 streams or more are open and none has `low_latency`, a whole parcel waits up to 2 ms for a unit that is awake. A grid's boxes never wait, since one would hold up the others.

The whole night for 9 s, on three nodes of ten units and a virtual Zen 3 whose 32 threads behave like 16 cores. Three runs in turn. The host took cores during the first two.

| | Units' ns a defect | Sleeps a second | Median lag, ms | p99 |
|---|---|---|---|---|
| 0.4.0 | 84.9, 85.0, 79.6 | 8,077, 8,442, 9,419 | 9.8, 9.3, 7.7 | 25.3, 19.1, 15.4 |
| Now, but waiting 0.3 ms | 83.9, 79.2, 80.2 | 7,975, 9,484, 9,413 | 9.6, 7.7, 7.6 | 20.0, 15.5, 15.3 |
| **Now** | 72.8, 74.0, 72.7 | 2,331, 2,315, 2,332 | 7.9, 8.1, 7.8 | 15.9, 16.3, 15.7 |

So this change alone takes the units to 0.87, 0.93 and 0.91 of their time. In the one turn with a quiet host it added 0.2 ms to the median lag, and 0.4 to the p99.
With everything else they take 0.86, 0.87 and 0.91 of 0.4.0's. That machine has only AVX2, where [the kernel's last changes](kernel-2.md#the-fifth-round) gain 1%, and not 3.6.

A prototype on four crowded cores had a median lag of 12 to 57 ms in three runs of thirty. None of these six with the longer wait was over 10.6 ms, and we don't know what caused those.
The prototype also let a box count on an idle unit that had been due for 2 ms, and this doesn't.

**Not built: batches across streams.** Windows can share a kernel's batch only if they share its tables, and the night's 400 streams have 70 models. In the prototype, sorting each 32 parcels by model gave 0.98, sorting all of them 0.92,
and batches four times as long 0.95. Sharing tables among the noise levels of one geometry would be a new layout of the kernel, for at most those gains.

We later measured the bound on one machine's share of the big night: 124 streams of 15 models, most of them slow. `bench/unit_cost.py` decoded them in batches of 5 ms, in turn with a workload in which each model's streams were one.
That takes **0.92** of the time for each defect (35.2 ns for 38.2), or about 16 µs for each parcel that it saves. It is what perfect merging would give if every parcel waited 5 ms, and they wait 2 at most.
So we expect 4% of the units' time, which is under 2% of a machine's, for a second kind of order. Even with warm caches as well, the units would take 0.80 of today's time.
In the service, 87% of a unit's samples were in the program, nearly all in the kernel, and no function had 7%. Skipping a stride's waking and merging when their lists are empty gave 0.997.
