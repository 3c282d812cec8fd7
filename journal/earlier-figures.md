# Figures of earlier releases

These runs are of 0.2.0 or of builds shortly before it, unless stated. All are from virtual machines on shared hosts. The Zen 5 has 32 virtual cores with AVX-512, and the Zen 3 as many with AVX2 only.

## One machine

Three nodes of ten units, with the generators and checkers beside them:

```sh
seamgrid up --nodes 3 --units 10 --dir cluster
seamgrid sweep bench/workloads/night.toml --cluster cluster/cluster.toml --out results --scale 1 --seconds 15
```

On the Zen 3, under the default rule. A slow stream has few windows in a run, so its p99 is its worst window.

| Workload | Scale | Runs | Defects/s | Median lag | p99 lag | Worst stream's p99 | ns a defect: servers, clients |
|---|---|---|---|---|---|---|---|
| `night` | 0.5 | 1 of 10 s | 61M | 7.6 ms | 17 ms | 46 ms | 101, 21 |
| `night` | 1 | 3 of 15 s | 122M | 11 to 13 ms | 21 to 22 ms | 33 to 34 ms | 85 (83 to 95), 17 |
| `night` | 1 | 1 of 300 s | 122M | 12 ms | 21 ms | 26 ms | 88, 17 |
| `night` | 1.95 | 1 of 60 s | 238M | 19 ms | 59 ms | 96 ms | 87, 18 |
| `night` | 2 | 1 of 60 s | 244M | 17 ms | 31 ms | 48 ms | 83, 18 |
| `night` | 2.12 | 1 of 60 s | 259M | 23 ms | 241 ms | 501 ms | 84, 18 |
| `night`, on one node of 28 units | 2 | 1 of 20 s | 244M | 17 ms | 30 ms | 36 ms | 75, 15 |
| `night`, each stream split in nine | 1 | 1 of 15 s | 122M | 32 ms | 198 ms | 453 ms | 104, 27 |

0.3.0, at about 2428eb72, took turns with 843e18f there, for three runs of 15 s at scale 1. Its median lag is 7.3 to 7.7 ms against 12 to 13, and its p99 15 to 16 against 23 to 28.
Servers take 90 to 94 ns a defect against 87 to 92, and clients 19 to 20 against 18 to 19.

Twice the night fills that machine, so whether it holds depends on the host. At scale 1, grids decode 8 to 10% of the defects, the p99 age of a correction's oldest round is 250 ms, and the nodes with their
units take 3.5 GB. At scale 2 grids decode 4%. `heavy-night` and `noisy-hardware-clock` don't hold there.
In [three runs](legs.md#results) of 30 s, `wide-night` has a median lag of 6 ms and a p99 of 17 to 21, with 53% on grids. At most one stream misses until the stop, whose last windows make it 17 to 22.
A grid takes 1.35 to 1.4 times the CPU of one unit, by [a trace](grids-in-service.md#roofline) of three slices of a d=51 window at 0.3% noise.

On a Zen 5 whose host grew busy, a defect of the night cost 54 to 67 ns in the servers and 11 to 12 in the sweep. Scale 3 kept up for 25 s with a worst stream of 248 ms, and later runs at 2.5 and 2.8 fell behind,
as `heavy-night` did. In three runs of 8 to 20 s on 32 quiet cores of an EPYC, `hardware-clock` has a median lag of 4.5 to 4.8 ms, and a p99 of 11 to 12.

## Greedy users

On one Zen 3, under a quarter of the night, the other users' worst p99 is 126 ms beside a user who asks for everything, and 86 ms beside a stream of giant windows. Of two users who both ask for everything, the one
who gets less gets 0.84 and 0.99 of the other's CPU time, with 200 streams against six and three against thirty. One against forty got 0.83 and 0.87, in two runs with `--units 1` on a busy machine. `journal/fault-check.md` has the checks under power loss and partitions.

## Large clusters, and many streams

On the Zen 5, while other work kept all its cores busy. Local nodes, without TLS.

| Command | Result |
|---|---|
| `bench/idle_nodes.py --nodes N` | With `replicas = 5`, an idle node with its unit and its share of etcd takes 2.0% of a core among 10, 1.3% among 100 and 1.8% among 256. Those 256 start in 26 s, and `status` takes 0.4 s. |
| `seamgrid sweep bench/workloads/many-streams.toml` | On three nodes, 16,000 streams open, run for 3 s and are deleted in 23 s. |
| `bench/stream_churn.py` | On three nodes, opening and deleting 200 streams a second takes 0.8 cores. Opening both ends of one then takes 0.13 s. |

`bench/batch_cost.py` runs a job of small streams on five local nodes with five replicas. These are medians of three runs on 32 quiet cores of an EPYC ([all runs](batch-cost.md)). They are of an earlier build. In one later run on four Xeon cores, the second row's longest turn was under 3 ms.

| Streams | CPU for each batch: all nodes, generators | A stream on one replica | p99 lag | Longest turn of a loop |
|---|---|---|---|---|
| 1,000, with 18,000 batches a second in all | 101 µs, 88 µs | 366 µs a second | 6.3 ms | 4.2 ms |
| 2,000 of one batch a second (`--streams 2000 --each 1 --seconds 10`) | 377 µs, 393 µs | 75 µs a second | 37 ms | 19 ms |

## A unit

A unit's whole job on the night's mix takes 37 ns a defect on one such core under `correlated`, and 48 on each of 30, by [`bench/unit_cost.py`](../docs/internals/kernel.md#measuring).
`plain` takes 0.85 of that, and `accurate` 1.8 times. AVX2 takes 15 to 30% longer than AVX-512. A quiet Zen 3, which has only AVX2, takes 50 ns.
