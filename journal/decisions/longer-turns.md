# Longer turns for jobs

The turns of 4 ms have since given way to [one cadence](one-cadence.md). The other changes stay.

**With a cell's 620 streams at a tenth of their rates, nodes and generators take 0.54 to 0.72 of 0.4.0's CPU. At 0.7 of their rates they take 0.79 to 0.90, where the aim was 0.6.**
Those figures include [envelopes](envelopes.md) and the local link, and not thin entries, [with which](#with-thin-entries) they are 0.56 to 0.64, and 0.67 to 0.72. A job's median lag rose from 8.5 to about 17 ms.

## The problem

A turn costs a loop a wake-up and a write to each link, however little it carries. A node's turn also cost two journal frames with a sync each, and two more wake-ups.
In a profile of five local nodes with one cell of the big night, the kernel had a third of the nodes' and clients' time. Most of that was switching threads and ringing the disk.
On separate machines, bytes, syncs and packets cost more than all the work for each batch.

## What changed

| Change | What it does |
|---|---|
| Long turns | A loop whose streams all belong to jobs, and have a clock and no `low_latency`, takes four times its usual period, up to 4 ms. No program waits for such a stream's answers. Any other stream's batch gives a node its usual period for 3 s. A loop that had no clock still has none. |
| One sync a turn | Nobody is told of a frame until the next is synced too. In long turns, that next frame is the next turn's, and not an empty one. The rule itself is the same. |
| Pings ride | In long turns, the answer to a ping that came behind appends leaves with the acknowledgements, or else in the next turn. |
| Workers' ticks | A generator's clocked workers wake each millisecond, and not each half. |

## Each change's own gain

`bench/cell_cost.py` on 32 EPYC cores that ran nothing else: five nodes of four units, TLS, five copies, and the cell at 0.7 of its rates. Each figure is 4 s of one job, and the three passes took turns with 0.4.0.
The host took time from the machine in the later passes, so compare within a pass. No run had a wrong, missing or refused round.

| Each row adds to the one above | A machine's cores for its node and generator | Of those, the disk's thread | Median lag, ms | Worst stream's p99 |
|---|---|---|---|---|
| 0.4.0 | 1.78, 1.75, 2.03 | 0.145, 0.148, 0.102 | 8.6, 8.4, 15.8 | 26, 19, 67 |
| Long turns, and the local link | 1.58, 1.79, 1.75 | 0.112, 0.098, 0.095 | 14.0, 16.9, 21.4 | 26, 105, 55 |
| Envelopes | 1.49, 1.56, 1.78 | 0.113, 0.114, 0.094 | 13.2, 13.8, 19.8 | 28, 26, 91 |
| One sync a turn | 1.46, 1.59, 1.66 | 0.084, 0.089, 0.087 | 15.7, 17.7, 17.4 | 28, 35, 57 |
| Pings ride | 1.46, 1.55, 1.49 | 0.084, 0.088, 0.088 | 15.7, 16.8, 16.5 | 33, 36, 34 |
| Workers' ticks | 1.41, 1.56, 1.62 | 0.081, 0.091, 0.090 | 16.1, 17.9, 18.6 | 27, 40, 76 |
| **At a tenth of the rates:** 0.4.0 | 1.01, 1.03, 1.14 | 0.227, 0.226, 0.224 | 6.3, 6.5, 7.0 | 16, 16, 21 |
| All changes | 0.61, 0.74, 0.62 | 0.054, 0.062, 0.052 | 13.2, 14.2, 13.3 | 25, 50, 113 |

In the quiet first pass, long turns with the link gain 11%, envelopes 6%, and the last three 5% together. Each of those three is within the noise of CPU time, so they rest on counts.
These are a machine's, each second, at a tenth of the rates. They come from single runs with slowed clocks, which keep turns and packets real on four cores.

| | 0.4.0's periods | Long turns | All |
|---|---|---|---|
| Syncs | 1,560 | 490 | 245 |
| The node's writes to links | 3,970 | 2,400 | 1,610 |
| Wake-ups: the node's loop; its disk; the workers | 2,260; 6,790; 1,510 | 730; 2,220; 1,440 | 490; 1,210; 930 |

The last column also has the local link, which takes one link of five out of the count of writes. Long turns alone, at the full rates with slowed clocks, took 2.18 cores to 1.90.

## With thin entries

The same set-up with another seed, a later commit (6c886c09) and `--thin`, in three passes in turn with 0.4.0. The last two rows are `bench/reaction.py`, whose streams are outside any job.

| | 0.4.0 | Now |
|---|---|---|
| Cores at 0.7 of the rates | 2.05, 1.84, 1.96 | 1.38, 1.33, 1.41 |
| Its lag, ms: median; worst stream's p99 | 9.1, 8.7, 9.6; 28, 18, 22 | 17.4, 17.2, 17.3; 30, 28, 29 |
| Cores at a tenth | 1.06, 1.00, 1.03 | 0.59, 0.64, 0.60 |
| Median lag with `low_latency`, ms | 2.13, 2.03, 2.21 | 1.84, 1.89, 1.86 |
| Median lag beside half of the night, ms | 6.72, 5.86, 6.11 | 6.14, 6.08, 6.18 |

## What it costs

Long turns add about 5 ms to a job's median lag, and one sync a turn 2.5 more. That leaves less margin to 50 ms on a host that stalls: see the last column's later passes.

## What lost, or wasn't built

| Option | Why |
|---|---|
| Let an empty frame wait for the turn's end on any disk | `Health` then saw a pause after each write, and forgot that the disk was slow. A shot on disks that take a minute to sync was never sealed. It now waits only after a quick write. |
| Take the disk's answer only in the next turn | Not built. It saves a wake-up, and adds a whole turn to each acknowledgement. By estimate, a longer turn buys as much for each millisecond. |
| Have the disk's thread write both frames in a row | Not built. It would keep the earlier acknowledgement and save two wake-ups, but not the sync, and needs two frames under way in the journal. |
| Turns that start at the same moment on all machines | Not built. By estimate it saves no wait unless the client wakes twice. |

## What is left

At 0.7 of the rates, drawing and checking are a third of what remains, and the node's loop another third. With slowed clocks, that loop's time is 24% kernel, 14% TLS, 13% pool, 12% log, and 16% copies, allocation and packing.
