# The node's loop, and the night as a whole

## Roofline

A node does no work for each defect, so its cost is by the batch. The night has 16,000 batches a second, and each goes to three replicas.

| ns a defect, three nodes | Floor | First release | Now |
|---|---|---|---|
| The loops and journals, on a Zen 3 | about 3 on a Zen 5: the copies, one journal frame and one write in each 2 ms | 20 | 12 |
| The units | about 10 on a Zen 5 | 135 | 83 |
| The sweep | 3.5 on a Zen 5 | 32 | 18 |

A batch still costs a loop about 25 µs on each replica. Its profile is flat: no function takes over 6%, and most are the first touch of a stream's state, which the units have pushed out of the cache since the last batch.

## The problem

A wake-up costs 27 µs of CPU, which is more than the work of a message. The node saved some with two timers: a pacer on each connection, and a pause between the journal's syncs. It still woke for every
socket and every unit's answer.

## Options

| Option | Result | Verdict |
|---|---|---|
| A fixed clock of 1, 2 or 4 ms (the tail study) | −4, −6 and −8% of the servers' CPU, for +0.4, +2.6 and +7.8 ms | A round waits for about four turns, which one fast stream can't afford. |
| Rest in proportion to the last turn's work | Not built. A longer rest brings more work, so it would sit at either end. One fast stream is busy with bytes, and would get the long end. | |
| A period that follows the rate of batches (chosen) | Below | What a clock saves is wake-ups, so that is what it counts. |
| Decode on receipt, and release on commit | Not built | It would save about two turns of lag, and no CPU. |
| Shard streams over several loops | Not built | Needed for one node on a large machine: at three times the night its loop was the limit. |

The clock by itself, on a Zen 3 with the whole night and no grids, one run of 8 s each way:

| | Loops' cores | Servers, ns a defect | Median lag |
|---|---|---|---|
| No clock, no pacer, no pause | 1.5 | 102.5 | 11.6 ms |
| The clock, 1 ms at this load | 1.2 | 92.2 | 13.2 ms |

The units gained too, 10.5 to 10.0 cores, since orders reach them in runs. The journal needed no change to take one frame a turn: its disk's completion is handled after the turn's reads.

One copy of each model took a node's private memory from about 765 MB to about 300, in runs at different loads. With the units, three nodes take 3.6 GB in place of 5.5.

## The night beside the first release

Three nodes of ten units on a Zen 3, runs of 15 s with fresh noise, alternating. Each build has its default rule, so the new one is also making about a third of the errors. The cell is the worst stream's p99 in ms.

| Scale | 0.5 | 1 | 1.1 | 1.2 | 1.33 | 1.49 | 1.66 | 1.84 |
|---|---|---|---|---|---|---|---|---|
| First release | 47 | 36, 66, 69, 94 | 35, 57 | 48, 82 | 672 | | | |
| Now | 62 | 48, 49, 50 | | 35 | 59, 73 | 82 | 83 | 161 |

The host was busier during the release's runs of 94, 82 and 672 ms. The CPU fell to 0.62 and the load that keeps up rose by about half, but the highest scale that *holds* didn't move. The worst stream is 50 to 80 ms at any load, while all rounds' p99 is 25 ms. Two causes are likely, and
neither is proved. The default windows are now longer, and a slow stream's p99 in 15 s is its worst window. And rehearsals are gone, so each unit meets its first large window on cold memory: on a Zen 5 the four spikes of a run's first four seconds reached 58 to 110 ms.
We had expected the new kernel's smaller scratch to make rehearsals needless. Touching the scratch when a model arrives is the next thing to try.

Median lag rose, from 9.5 to 13.5 ms on the night and from 8.3 to 8.9 at half of it. The node, the client and the sweep's workers each have a clock now, and the windows are longer.
