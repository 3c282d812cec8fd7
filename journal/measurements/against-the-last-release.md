# Costs and gaps, in turn with 0.4.0

**Nothing was found slower than in 0.4.0 (c5f07634), and one machine holds about a fifth more. A cell's CPU, one node with 10,000 streams and the lag after a kill miss their aims.**

Each pair took three turns on 32 virtual Zen 3 cores that ran nothing else, with fresh seeds. No correction was wrong or missing. The first six rows are of d2280220, and the others of 4eeac33d.

| | 0.4.0 | Now | Aim |
|---|---|---|---|
| `bench/reaction.py --seconds 5`: median lag, ms | 2.70, 2.70, 2.56 | 2.64, 2.64, 2.72 | No slower |
| With `--low_latency` | 1.83, 1.82, 1.72 | 1.72, 1.66, 1.96 | No slower |
| Its p99 | 2.82, 2.72, 2.69 | 2.54, 2.51, 3.22 | |
| With `--beside 0.5` too: median; p99 | 2.30, 2.58, 2.29; 4.6, 5.2, 4.6 | 2.61, 2.22, 2.42; 5.0, 4.5, 4.8 | No slower |
| `bench/cell_cost.py`: a machine's cores for its node and generator | 1.76, 1.87, 1.82 | 1.55, 1.55, 1.61 | 0.6 of 0.4.0's. **It is 0.83 to 0.89.** |
| Its worst stream's p99, ms | 19, 20, 19 | 26, 22, 26 | 50 |
| `bench/highest_scale.py` on the night, with `--seconds 6 --start 1.5` | 1.78, 1.94, 1.63 | 2.12, 2.31, 2.12 | |
| `bench/job_gaps.py kill`: longest lag, ms | 377, 335, 332 | 118, 107, 120 | **100** |
| Its late stream-seconds, all within a second of the kill | 30, 22, 25 | 6.2, 4.6, 6.9 | |

The cell's cost is on five nodes of four units, with TLS, five copies and 0.7 of its rates. The kill is at 0.55 of them, on nodes 2.5 ms apart. What four survivors hold there wasn't measured.
The highest scale's trials are short, and at 2.12 the worst stream's p99 was 47 to 49.5 ms. At 1.5 it was 29 to 34, against 25 to 38.

## Ten calm minutes

The simulator's `VirtualMachines` ran 30 streams on five machines for 600 s, with seeds 1 to 3, on 3b6e8e3f.

| Hosts | Takeovers | Hand-overs | Worst lag, ms | Corrections over 50 ms |
|---|---|---|---|---|
| Calm | 0, 0, 0 | 0, 0, 0 | 34, 39, 40 | None |
| All with `busy_host` | 10, 10, 17 | 566, 557, 553 | 249, 208, 233 | 1.2%, 1.2%, 0.8% |

So calm hosts move nothing, but noise that strikes all hosts alike still moves about a stream a second. The test of busy hosts allows 1% late in its 30 s, which two of these longer runs exceed.

## One node with 10,000 streams

The big night at a twentieth of its rates, on one node of 20 units, in jobs of about 12 s. The lags include each job's start. **No run holds.**

| Each row adds to the one above | Median lag, ms | p99 | Rounds refused, millions | The loop, in cores | Node and generator |
|---|---|---|---|---|---|
| d2280220, under `perf` | 72, 43, 138 | 684, 565, 1,688 | 0, 0, 5.1 | 0.99, 0.99, 0.98 | 9.2, 8.8, 8.9 |
| Histograms start at their least delay (kept) | 56, 82, 31 | 795, 664, 293 | 0.2, 0, 0 | 1.00, 0.99, 0.98 | 8.8, 8.9, 8.4 |
| A linger of 32 ms, quiet consumers' reports each second, and cursors every 3 s (not kept) | 31 | 410 | 0 | 0.98 | 8.1 |

**The histograms save memory, and no time that these runs can show.** A stream has five, and each had a count for every delay from zero to its longest.
With 10,000 streams on a crowded host, where lags were seconds, a generator took 0.60 and 0.74 GB after 14 s, against 1.11 and 1.29.

[Cold streams](../decisions/cold-streams.md#what-wasnt-built) guessed that rarer cursors and reports might free a third of the loop. In that one run it stayed full. So shards are still the only design that has held this load.

## The profiles

Both are flat. In the one node's loop, the largest entries are still the fetching of replicas, held streams and their accounts. A replica takes about 1 KB, much of it cold, but a better layout would save an estimated 4% of the loop.
In a cell at 0.08 of its rates, on a crowded host, the kernel had 36% of a node and its generator, and no function of ours had 2%.

**A wrong lead:** `memmove` seemed to take 28% of the node's loop and 42% of the pool's thread. But `perf report --comm X --sort sym` gives one thread all threads' samples of a shared function. It takes about 0.45 cores of the 9. Use `--sort comm,sym`.

## Many streams

4eeac33d on the same kind of machine: `bench/job_start.py --nodes 5 --units 5 --scale 0.01 --seconds 20` on the big night, and then `bench/idle_nodes.py --nodes 100 --seconds 5`. These are all the runs. 0.4.0 didn't take turns here.

| Cores that the host took, over both | Median lag, ms | p99 | Streams over 50 ms | From `submit` to the clocks, s | An idle node, % of a core |
|---|---|---|---|---|---|
| 0.03 | 7.5 | 22 | 0 | 4.1, after 7.9 in a `submit` that built the models | 1.45 |
| 5.0 | 39 | 140 | 8,868 | 4.2 | 1.89 |
| 7.4 | 289 | 6,980, with a growing backlog | 10,000 | 7.2 | 1.77 |

The host is the likely cause of the two failures, but one quiet run doesn't prove that.

## The manual's other figures

Also of 4eeac33d, with three runs each, and little time taken by the host. To save time, nine copies of `versus_pymatching.py` ran at once on cores of their own, one for each run and level of noise, without `ensemble` and `matching`.
The devices and the Python client ran beside them, on eight other virtual cores. Then the three runs of `unlogged_speed.py --seconds 4` ran at once. So all shared the last cache, and some a physical core.

| Rule | Speed-up over PyMatching | Over correlated PyMatching |
|---|---|---|
| `plain` | 48, 44, 46 | 165, 158, 155 |
| `correlated` | 42, 39, 40 | 143, 140, 136 |
| `accurate` | 24, 22, 22 | 84, 78, 74 |

[Earlier figures](earlier-figures.md#one-core-against-pymatching) for `correlated` were 50 on a Xeon and 69 on a Zen 5, which both have AVX-512. No earlier release was timed on this machine, so that cause of the difference is a guess.

| d | Shots a second: `sweep` | A job | `sinter collect` |
|---|---|---|---|
| 3 | 9.72M, 9.62M, 9.67M | 6.70M, 7.09M, 7.79M | 2.48M, 2.16M, 2.14M |
| 5 | 3.40M, 3.56M, 3.59M | 2.68M, 3.02M, 3.41M | 673k, 630k, 767k |
| 15 | 304k, 306k, 300k | 254k, 299k, 272k | 33k, 34k, 46k |
| 51 | 12.3k, 12.4k, 12.5k | 10.3k, 11.5k, 11.4k | 1.00k, 0.90k, 1.01k |

From Python, one `decode` of a d=5 shot took 10.5, 11.8 and 5.3 µs. PyMatching's was quicker, at 6.8, 8.0 and 5.0.
