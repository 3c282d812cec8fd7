# What a workload takes

**Problem.** The estimate had a price for each defect and each round, and nothing else. 200 slow streams "wanted" 0.4 cores and took 1.75, and 3,000 wanted 0.1 and took 2.85.

It now has a price for each batch and each stream, on each replica. A node and its generator also take about a third of a core as soon as they wake at every turn, which 500 batches a second bring about.
All jobs share those wake-ups. So `sweep --check` and `job show` count them, and the queue doesn't: five small jobs would otherwise fill three small nodes.

## Runs

Jobs of 10 s on three local nodes with TLS, on four shared cores of a busy machine. The prices were fitted to the first run, and the second is of a later build. A star marks a run that was starved of cores and fell seconds behind.

| Streams | Old estimate | The queue's | With wake-ups | Cores taken |
|---|---|---|---|---|
| One, d=15 at 600,000 rounds/s | 1.2 | 1.1 | 2.1 | 1.8, 1.5 |
| One, d=27 at 0.5% and 60,000 | 1.0 | 0.9 | 1.6 | 1.7, 1.4 |
| Two, d=3 at 1.5 million | 1.1 | 1.0 | 1.7 | 1.8, 1.7 |
| 20, d=21 at 0.3% and 8,000 | 1.1 | 1.2 | 2.2 | 2.2, 1.6 |
| 20, d=15 at 1,000 | 0.0 | 0.1 | 1.0 | 1.2, 1.0 |
| 200, d=15 at 1,000 | 0.4 | 0.7 | 1.7 | 1.8, 1.8 |
| 1,000, d=9 at 0.3% and 500 | 0.8 | 2.2 | 3.2 | 3.2, 3.3\* |
| 3,000, d=5 at 50 | 0.1 | 1.6 | 2.6 | 2.9, 3.9\* |

So the estimate with wake-ups is within 1.5 times in all, and the queue's is not. That column is worked out from the formula, since `sweep --check` rounds up to whole cores.
On 25 separate Zen 5 machines, one striped d=51 stream took 17, 40 and 75 cores at 0.1, 0.3 and 0.5%, where the check says 20, 45 and 69.

## On an idle machine

`job show` first printed the queue's figure as `cores`, which was 2.6 times too low for 200 slow streams, and 12 times for 20. It now prints the estimate with wake-ups, and the queue's as `cores_wanted`.

That was then tried on 32 idle cores of an EPYC: three nodes with TLS and three units each, and 4 s of each job, twice. The cores taken are from `/proc`. The measured `now.cores` was within 0.1 of them in all twelve.

| Streams | The queue's | With wake-ups | And 0.12 a replica | Cores taken |
|---|---|---|---|---|
| One, d=15 at 600,000 rounds/s | 0.9 | 1.9 | 2.3 | 2.2, 2.1 |
| One, d=27 at 0.5% and 60,000 | 0.9 | 1.9 | 2.3 | 2.9, 2.8 |
| One, d=15 at 200 | 0.0 | 0.0 | 0.4 | 0.4, 0.4 |
| 20, d=15 at 1,000 | 0.1 | 0.9 | 1.3 | 1.2, 1.1 |
| 200, d=15 at 1,000 | 0.6 | 1.6 | 2.0 | 2.0, 2.6 |
| 3,000, d=5 at 50 | 1.6 | 2.6 | 3.0 | 3.1, 3.9 |

The estimate had left out what a node, its generator and etcd take at rest, and three more rows were 1.5 to 1.6 times too low. That price comes from the slowest row. With it all are within 1.35 times, but they weren't run again, and the column is worked out.
It makes two of the sixteen earlier runs, on shared cores, 1.6 times too high.

## What a job has used

After a night of 60 users' jobs with a node killed, their `core_seconds` added up to 1.14 times the CPU time in `/proc`. An [earlier such night](outside-checks.md#the-nights-record) had given 1.02. A job without a clock alone gave 1.34, on a machine whose load was over 200.

A generator reported its process's CPU time less that of its finished ranges. That count rises during a range, and falls at its end. The lead took each fall for a restart and dropped it, so it charged the range's time twice. Starved ranges span more reports, which is why a calmer machine hid it.
The generator now reports the most that its count has been, and the same night gave 0.95, and the lone job 1.02. Each of these is one run.

Reading that code showed a second way, which wasn't seen in two kills of a generator: a new one may report before it has its node's load. The next report then added the CPU time of the node's whole life. Such a report is now passed over.

In Chromium, the page showed the failed and queued jobs with their reasons. But the running jobs' charts pushed the table with the dead machine several screens down, so they now follow it.
