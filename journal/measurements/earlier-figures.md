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
In [three runs](../decisions/legs.md#results) of 30 s, `wide-night` has a median lag of 6 ms and a p99 of 17 to 21, with 53% on grids. At most one stream misses until the stop, whose last windows make it 17 to 22.
A grid takes 1.35 to 1.4 times the CPU of one unit, by [a trace](../decisions/grids-in-service.md#roofline) of three slices of a d=51 window at 0.3% noise.

On a Zen 5 whose host grew busy, a defect of the night cost 54 to 67 ns in the servers and 11 to 12 in the sweep. Scale 3 kept up for 25 s with a worst stream of 248 ms, and later runs at 2.5 and 2.8 fell behind,
as `heavy-night` did. In three runs of 8 to 20 s on 32 quiet cores of an EPYC, `hardware-clock` has a median lag of 4.5 to 4.8 ms, and a p99 of 11 to 12.

## Greedy users

On one Zen 3, under a quarter of the night, the other users' worst p99 is 126 ms beside a user who asks for everything, and 86 ms beside a stream of giant windows. Of two users who both ask for everything, the one
who gets less gets 0.84 and 0.99 of the other's CPU time, with 200 streams against six and three against thirty. One against forty got 0.83 and 0.87, in two runs with `--units 1` on a busy machine. `journal/measurements/fault-check.md` has the checks under power loss and partitions.

## Large clusters, and many streams

On the Zen 5, while other work kept all its cores busy. Local nodes, without TLS.

| Command | Result |
|---|---|
| `bench/idle_nodes.py --nodes N` | With `replicas = 5`, an idle node with its unit and its share of etcd takes 2.0% of a core among 10, 1.3% among 100 and 1.8% among 256. Those 256 start in 26 s, and `status` takes 0.4 s. |
| `seamgrid sweep bench/workloads/many-streams.toml` | On three nodes, 16,000 streams open, run for 3 s and are deleted in 23 s. |
| `bench/stream_churn.py` | On three nodes, opening and deleting 200 streams a second takes 0.8 cores. Opening both ends of one then takes 0.13 s. |

The manual of 0.4.0 gave 2.1% of a Xeon core for an idle node among 10, and 1.3% among 100.

`bench/batch_cost.py` runs a job of small streams on five local nodes with five replicas. These are medians of three runs on 32 quiet cores of an EPYC ([all runs](batch-cost.md)). They are of an earlier build. In one later run on four Xeon cores, the second row's longest turn was under 3 ms.

| Streams | CPU for each batch: all nodes, generators | A stream on one replica | p99 lag | Longest turn of a loop |
|---|---|---|---|---|
| 1,000, with 18,000 batches a second in all | 101 µs, 88 µs | 366 µs a second | 6.3 ms | 4.2 ms |
| 2,000 of one batch a second (`--streams 2000 --each 1 --seconds 10`) | 377 µs, 393 µs | 75 µs a second | 37 ms | 19 ms |

## Points without a clock

Shots a second on 4 cores of a Zen 5 that other work was using too, in one run of 3 s each. Two modules, d rounds, 0.1% with an 8% seam, under `correlated`.

```sh
taskset -c 0-3 .venv/bin/python bench/unlogged_speed.py --seconds 3 --other FIRST_RELEASE/build/seamgrid
```

| d | `seamgrid sweep` | A job on three local nodes | `sinter collect`, with our decoder | The first release |
|---|---|---|---|---|
| 3 | 16.3M | 8.6M | 8.3M | 1.9M |
| 5 | 5.5M | 2.2M | 1.5M | 0.66M |
| 15 | 561k | 295k | 117k | 96k |
| 51 | 29.5k | 7.4k | 3.9k | 5.0k |

The sweep wrote under 0.1 MB/s, and the first release 9 to 46. A job runs at the lowest priority, so it yielded to the other work, and it loses about
a second at its start and stop. Over 15 s it counts 94 to 96% of the shots that it decodes.

## One core, against PyMatching

`bench/versus_pymatching.py --fraction 0.05`: `count_mistakes --time` and PyMatching 2.4 on the same shots of two
modules with a 10% seam, at distances 15, 25, 35 and 51, and bulk noise of 0.1, 0.3 and 0.5%. Times include reading the shots. The
machine was an otherwise idle Zen 5. Each point is one run of 20 to 1,000 shots, and speed-ups are geometric means.

| Rule | ns a defect | Speed-up over PyMatching | Over correlated PyMatching |
|---|---|---|---|
| `plain` | 21 to 41 | 79 (least: 31) | 296 |
| `correlated` | 26 to 49 | 69 (least: 18) | 258 |
| `accurate` | 48 to 88 | 37 (least: 12) | 137 |

PyMatching took 850 to 6,230 ns a defect. `bench/ways_in.py` compares [small shots, weights and starting up](ways-in.md).

The manual of 0.4.0 gave one run on a busy Xeon:

| Rule | ns a defect | Speed-up over PyMatching | Over correlated PyMatching |
|---|---|---|---|
| `plain` | 37 to 74 | 56 (least: 28) | 178 |
| `correlated` | 38 to 67 | 50 (least: 27) | 159 |
| `accurate` | 65 to 141 | 29 (least: 11) | 91 |

## A unit

A unit's whole job on the night's mix takes 37 ns a defect on one such core under `correlated`, and 48 on each of 30, by [`bench/unit_cost.py`](../../docs/internals/kernel.md#measuring).
`plain` takes 0.85 of that, and `accurate` 1.8 times. AVX2 takes 15 to 30% longer than AVX-512. A quiet Zen 3, which has only AVX2, takes 50 ns.

## A sweep's stages

This times each stage of a sweep on a workload's mix of streams, and empties the second-level cache before each batch.
`SEAMGRID_SIMD` picks the instruction set.

```sh
cmake --build build --target sweep_perf
SEAMGRID_WORKLOAD=bench/workloads/night.toml build/src/sweep/sweep_perf --benchmark_filter=stages --benchmark_repetitions=9
```

These are ns for each defect, as medians of nine turns on one core of a busy AMD Zen 5 virtual machine. Checking includes
decoding the correction and recording its delays.

| | Drawing | Coding | Fingerprint | Checking | In all |
|---|---|---|---|---|---|
| AVX-512 | 3.2 | 0.8 | 0.3 | 2.8 | 7.1 |
| AVX2 | 6.2 | 0.8 | 0.5 | 3.5 | 11.2 |
| Portable | 7.7 | 3.8 | 2.6 | 7.3 | 21.4 |

## Several machines

These are jobs of 300 s on virtual 8-core machines, with TLS and five replicas. `bench/holds.py` judged them. It leaves out 1 s after a machine dies, and 3 s after one slows down.

- **Five machines** ran `night.toml`, while one was slowed by 40% for 40 s, two lost power in turn, and both returned.
- **25 machines in five racks** ran a night with very uneven rates, of up to a round a microsecond. Two were slowed by 40% from 60 to 200 s, and a rack was lost from 120 to 240 s. The last row's run lasted 150 s, with those faults from 51 and 86 s.

| Build | Machines | Streams | Rounds/s | Defects/s | Cores | Median lag | p99 lag | Streams over 50 ms | Longest gap |
|---|---|---|---|---|---|---|---|---|---|
| 613dd06a | 5 Zen 4 | 400 | 2M | 122M | 13 | 7.6 ms | 17 ms | 0 | 0.49 s |
| 613dd06a | 5 Zen 4 | 400 | 2M | 122M | 13 | 8.3 ms | 108 ms | 399, or 0 | 0.52 s |
| 613dd06a | 5 Zen 4 | 400 | 2M | 122M | 13 | 7.8 ms | 19 ms | 0 | 0.53 s |
| b4cb4610 | 5 Zen 3 | 400 | 2M | 122M | 17.5 | 12.5 ms | 30 ms | 1 | 0.46 s |
| f5b1b1ca | 25 Zen 5 | 1,570 | 15.7M | 490M | 52 | 8.5 ms | 21 ms | 0 | 1.0 s |
| f5b1b1ca | 25 Zen 5 | 3,120 | 30.8M | 970M | 84 | 15 ms | 39 ms | 69 | 1.4 s |

**The last two runs at 30.8M fell behind, and refused rounds.** Both had 25 Zen 4 machines. The p99 lag was 12 s at 7d43702c, whose hosts took up to 51% of some machines, and 463 ms with the code of 0.3.0.

The table's second run holds if you leave out 11 s in which the machines themselves stalled, as `bench/probe.py` showed. With no fault, five machines had 6 streams over 50 ms in 45 s at twice the night's load, and fell behind at three times.

The hosts matter: on 25 busier ones, a slightly earlier build had 1 stream miss at the lower load, and 1,252 at the higher. The table's cores are the nodes' and generators'. The virtual network took about 35 more at the highest load.

The journal has every run on [five](five-machines.md) and [25](many-machines.md). These are all builds of 0.3.0 or shortly before.
