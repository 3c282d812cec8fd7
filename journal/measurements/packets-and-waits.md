# A round's way from due to sent

## The problem

On [five machines](five-machines.md), the time from a round being due to its acknowledgement had a median of 9 ms and a p99 of 75 ms or far more, where a round trip took 1 to 3.
Their network runs on the machines' own cores, at some 80 µs a packet. The first 3 s of every job were late for up to half of the streams.

## Where the time goes

The night as a job, as medians in ms. The first row is the report's `generator_delay_ms`, and the third is TCP's own smoothed round trip on one generator's link.
The others are half of a period each, and so are estimates. Links rested for 4 ms in this run.

| Step | Takes | Floor |
|---|---|---|
| A worker's tick, and drawing | 0.38 (p99: 2.0) | 0 |
| The client's turn, and the link's rest | 2.4 | 0 |
| There and back, behind other rounds | 4.7 | 0.8 |
| The node's two turns, and its sync | 1.6 | 0.3 |
| The client's turn | 0.3 | 0 |
| **Measured in all** | **9.7** | **1.1** |

A machine sends 70 to 100 MB/s, and TCP puts a link's capacity at 150. So the largest part is a queue of bytes, in the tunnel. A correction is timed when a worker takes it, before it is checked.
So checking adds to lag only by holding up another stream's task, and a second worker comes after 3 ms.

## Links that rest

A loop's clock follows its batches, and not what a packet costs. With 900 batches a second in all, five local generators and their nodes exchanged 32,000 segments a second.
Now a link rests after a write, for its last ping's round trip. That includes queues, so a network that chokes gets fewer packets. Pings ride on those writes.

| Option | Result |
|---|---|
| Rest up to 4 ms, or until 128 KiB wait | On five machines, with other changes: lag 12 / 32 ms, and 5 streams of 400 missed. But a link's segments then averaged 45 KB, of the 60 that one holds. Beyond one packet's worth, a rest only makes bursts. |
| **Up to 2 ms, or until 12 KiB wait** | Chosen from that. 12 KiB take as long at 150 MB/s as a packet's fixed cost. |
| A credit of a few free writes, in place of a rest that grows with the number of streams | Not built. A lone producer that flushes each batch writes twice a round trip, would use it up, and then run at half speed. |
| Always 4 ms, on loopback too | Generators took 90.7 µs a batch against 90.8, in `bench/batch_cost.py`. Packets are cheap there. |

A subscription ends a rest, since a hedge is late already.

## What goes in a batch

| Change | Why |
|---|---|
| A slow window's rounds wait up to 1 s, not 0.25 | A batch that completes no window gains no lag. A stream of 5 rounds a second sent two or three batches for each window. |
| A window over 32,000 defects goes in even parts | **The first change alone was a mistake.** The last batch of a slow d=51 window grew to 100 KB for each of five nodes, all drawn and sent after it was due, and those streams were the ones that missed. |
| Any window waits for 15% of its stream's present lag | A cluster that fell behind got batches at the same rate, and each has a fixed cost on five nodes. This does nothing under a lag of 53 ms. The lag is that of the oldest window still owed, so it is forgotten as soon as that comes. |

## Drawing ahead: not built

Noise is a function of position, so it could be drawn early and in bulk. That would save part of the table's first row, which is 4% of the whole. The hope was for CPU time too, from warm tables.
So batches were made 5.5 times larger, for a tenth of the night's streams: making took 8.0 and 9.4 ns a defect, against 8.9 and 8.7. There is nothing to gain there, and parts bound the wait.

## The first seconds

A profile by the half second, of five local nodes on four cores, had the reference decoder at 45% of all cores for 1.5 s. Each generator spent its free half second at once. It now earns that over 10 s.
On five machines, at most 1 and 41 streams were late in any of the first six half seconds of two later runs. A run without this change, but with a node's slow copy mended, also had 41. So its own gain isn't shown.

## Loops on demand

A generator had one loop for each eight cores, whatever it ran. Each loop has its own links, so more loops mean more packets. A stream now goes to the first loop whose expected load stays under
half a core, and a new loop starts only when none has room. The night on three machines expects 0.37, and took 0.36. By the time that a second starts, the first one's packets are full.
One set of links for several loops wasn't built: it would pass every message between threads once more.
