# What a workload takes

**Problem.** The estimate had a price for each defect and each round, and nothing else. 200 slow streams "wanted" 0.4 cores and took 1.75, and 3,000 wanted 0.1 and took 2.85.

It now has a price for each batch and each stream, on each replica. A node and its generator also take about a third of a core as soon as they wake at every turn, which 500 batches a second bring about.
All jobs share those wake-ups. So `sweep --check` counts them, and the queue doesn't: five small jobs would otherwise fill three small nodes.

## Runs

Jobs of 10 s on three local nodes with TLS, on four shared cores of a busy machine. The prices were fitted to the first run, and the second is of a later build. A star marks a run that was starved of cores and fell seconds behind.

| Streams | Old estimate | `cores` now | With wake-ups | Cores taken |
|---|---|---|---|---|
| One, d=15 at 600,000 rounds/s | 1.2 | 1.1 | 2.1 | 1.8, 1.5 |
| One, d=27 at 0.5% and 60,000 | 1.0 | 0.9 | 1.6 | 1.7, 1.4 |
| Two, d=3 at 1.5 million | 1.1 | 1.0 | 1.7 | 1.8, 1.7 |
| 20, d=21 at 0.3% and 8,000 | 1.1 | 1.2 | 2.2 | 2.2, 1.6 |
| 20, d=15 at 1,000 | 0.0 | 0.1 | 1.0 | 1.2, 1.0 |
| 200, d=15 at 1,000 | 0.4 | 0.7 | 1.7 | 1.8, 1.8 |
| 1,000, d=9 at 0.3% and 500 | 0.8 | 2.2 | 3.2 | 3.2, 3.3\* |
| 3,000, d=5 at 50 | 0.1 | 1.6 | 2.6 | 2.9, 3.9\* |

So the estimate with wake-ups is within 1.5 times in all, and `cores` alone is not. That column is worked out from the formula, since `sweep --check` rounds up to whole cores.
On 25 separate Zen 5 machines, one striped d=51 stream took 17, 40 and 75 cores at 0.1, 0.3 and 0.5%, where the check says 20, 45 and 69.
