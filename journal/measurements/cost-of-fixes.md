# What the fixes of 0.4.0 cost a round

Several fixes touch a round's path. Replicas look through each batch for named models, the journal sums each frame's columns, the kernel has one more branch in a half-pass, and a sweep's schedule reads its stop rules.

`night.toml` ran for 15 s on three nodes of ten units, as in [Performance](../../docs/performance.md#one-machine), on 32 virtual cores of an AMD EPYC. c689fd7a and b38bf5cd took turns, after one warm-up each.
No run had a stream over 50 ms, or a refused, wrong or missing round. Each cell has the release's figure, and then the fixed one's.

| Turn | Median lag, ms | p99 lag, ms | Nodes, ns a defect | Sweep, ns a defect | Wait for the host's cores, s |
|---|---|---|---|---|---|
| 1 | 7.6, 8.4 | 15.6, 17.7 | 89.8, 95.7 | 19.0, 19.9 | 6.1, 17.1 |
| 2 | 7.1, 7.5 | 14.6, 15.4 | 88.0, 92.8 | 18.5, 19.4 | 0.3, 1.4 |
| 3 | 7.5, 7.3 | 15.1, 14.9 | 92.1, 91.2 | 19.6, 18.9 | 1.9, 0.6 |
| 4 | 8.8, 7.8 | 20.2, 16.9 | 92.2, 91.2 | 19.6, 19.2 | 21.6, 8.6 |

The medians differ by 0 to 5%, and lie within the release's range. Lag follows the host's load, so four turns can't rule out a few percent.
The fixes were timed only together. Devices, programs and jobs weren't timed.

## With the second sync

Since 371d9425 an acknowledgement [waits for one more sync](../bugs/log/bug-a_flipped_bit_in_the_last_write_loses_no_round.md). These turns are of c689fd7a and b5ef02df, by the same method, and again nothing was refused, wrong, missing or over 50 ms.

| Turn | Median lag, ms | p99 lag, ms | Nodes, ns a defect | Sweep, ns a defect | Wait for the host's cores, s |
|---|---|---|---|---|---|
| 1 | 7.6, 7.6 | 15.2, 15.4 | 97.6, 95.3 | 20.4, 19.8 | 2.8, 0.6 |
| 2 | 7.3, 7.7 | 14.8, 15.4 | 93.7, 96.5 | 19.5, 20.0 | 0.6, 0.5 |
| 3 | 8.1, 8.6 | 16.3, 16.9 | 98.7, 103.4 | 20.8, 21.4 | 7.6, 6.7 |
| 4 | 7.8, 7.6 | 15.6, 15.3 | 100.7, 97.2 | 21.0, 20.0 | 3.1, 0.5 |

A slower disk would show the second sync, and so might `--low_latency`. Neither was timed.

## With the later fixes, and `low_latency`

These turns are of c689fd7a and eb9093ac. After the night, each ran `bench/reaction.py --seconds 5`, without and with `--low_latency`. Nothing of the night was refused, wrong or missing.
The first three runs were far slower, with their acknowledgements, which suggests the host's disk. In those, streams passed 50 ms.

| Turn | Median lag, ms | p99 lag, ms | Nodes' CPU, s | One stream: median, ms | p99 | `low_latency`: median, ms | p99 |
|---|---|---|---|---|---|---|---|
| Warm-up | 10.2, 41.0 | 88, 178 | 195, 221 | 2.8, 4.9 | 5.5, 8.1 | 2.1, 2.9 | 6.5, 7.3 |
| 1 | 12.9, 7.7 | 237, 15.6 | 200, 180 | 2.7, 2.7 | 4.5, 4.6 | 1.3, 1.7 | 2.8, 2.9 |
| 2 | 7.2, 7.9 | 14.7, 17.7 | 165, 176 | 2.6, 2.8 | 4.4, 4.6 | 1.2, 1.8 | 2.2, 2.6 |
| 3 | 7.4, 8.4 | 14.9, 16.8 | 170, 181 | 2.7, 2.8 | 4.6, 4.4 | 1.3, 2.0 | 2.8, 2.9 |

In the two quiet turns the night's p99 is 2 to 3 ms later, and the nodes take 7% more CPU. The fixed build waited longer for the host's cores in both: 4 and 9 s, against 0.2 and 1.
One stream's acknowledgements come about 0.6 ms later, and with `low_latency` so do its corrections.

## Jobs beside a grey machine

`bench/grey_table.py --scale 0.4` ran the night as a job on five machines of four cores each, with their disks in memory, on the same kind of host. c689fd7a and fcde703c took three turns.
Every row with a fault held, but for one of fcde703c: with 60% of a machine's CPU, three streams passed 50 ms. [`status` named no healthy machine](../bugs/membership/bug-status_names_the_slow_machine.md).

**A new cluster's first job stalls once, and longer than it did.** Three more turns, of c689fd7a and 79206436, ran two jobs with no fault.

| Longest wait for any correction, ms | c689fd7a | Fixed |
|---|---|---|
| First job, all six turns | 56, 56, 68, 57, 68, 66 | 99, 104, 100, 88, 110, 88 |
| Second job | 23, 25, 21 | 37, 33, 36 |

So streams of the first job passed 50 ms in three of the release's six runs, and in all six with the fixes. The stall comes 4 s into the job, and now 7 s.
We infer, and didn't prove, that it is the journal's reserve. That is allocated once, is now larger, and on a disk in memory must be zeroed.

## Near the end

These turns are of c689fd7a and e5fb86a4, with no warm-up. Each ran the night as a sweep, in which nothing was refused, wrong, missing or over 50 ms. Then it ran two jobs with no fault, as above, whose drawing and checking are now charged to their user.

| Turn | Median lag, ms | p99 lag, ms | Nodes, ns a defect | First job's longest wait, ms | Second job's | Its p99, ms | Wait for the host's cores, s |
|---|---|---|---|---|---|---|---|
| 1 | 6.9, 7.9 | 14.2, 16.1 | 83.2, 96.4 | 56, 84 | 26, 24 | 13, 13 | 0.6, 6.2 |
| 2 | 7.3, 7.5 | 14.8, 15.1 | 90.3, 93.3 | 67, 89 | 23, 20 | 13, 13 | 1.1, 0.7 |
| 3 | 7.3, 7.6 | 14.8, 15.3 | 91.1, 96.5 | 60, 104 | 23, **136** | 13, 29 | 0.6, 2.2 |

The sweep's nodes take 3 to 16% more CPU. In the last turn's second job, 86 streams passed 50 ms, which is unexplained. Every first job had streams over 50 ms, on both builds.

## The last code

These turns are of c689fd7a and 51b09c0e, by the first section's method. Nothing was refused, wrong or missing, and no stream's p99 passed 50 ms.

| Turn | Median lag, ms | p99 lag, ms | Nodes, ns a defect | Sweep, ns a defect | Wait for the host's cores, s |
|---|---|---|---|---|---|
| Warm-up | 7.6, 9.5 | 15.7, 18.9 | 94.1, 98.7 | 20.2, 20.9 | 7.8, 23.5 |
| 1 | 7.9, 7.5 | 16.2, 15.0 | 93.7, 92.2 | 20.0, 19.2 | 10.0, 0.4 |
| 2 | 7.3, 7.6 | 14.7, 15.2 | 91.5, 94.1 | 19.3, 19.7 | 1.1, 0.9 |
| 3 | 7.3, 8.8 | 14.8, 18.0 | 90.7, 97.5 | 19.2, 20.6 | 1.2, 13.5 |
| 4 | 7.3, 11.1 | 14.8, **30.8** | 90.3, 98.7 | 19.1, 21.1 | 0.6, 38.9 |

The fixed build's three worse runs are those that waited longest for the host, so they can't tell the code from the host. The one turn that was quiet for both differs by 3 to 4%. In turn 4 one round took 52 ms.
