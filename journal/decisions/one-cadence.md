# One cadence for a job's rounds

**With five nodes 2.5 ms apart and 0.8 of a cell, a job's median lag fell from 18 to 11 ms, and its p99 from 27 to 19.** Nodes and generators take 0.2 cores more of each machine,
which is 0.8 to 0.9 of 0.4.0's. A stall of 30 ms still makes some stream 100 ms late, and that wasn't traced.

## The problem

[Longer turns](longer-turns.md) saved CPU, and took the median lag on separate machines from 12 to 18 ms. Those machines' hosts stall them for 15 to 45 ms at a time, so each millisecond of the base is taken from a budget of 50.
A round waited for four turns of 4 ms, on clocks that knew nothing of each other.

## The roofline

Every wait from a round's due time to its correction. The figures are means in ms, from five Zen 4 machines that were 3 ms apart, at 0.8 of a cell, in one run each on noisy hosts.
`experiments/stage-times.patch` logs them. The second run had rests of up to 128 KiB.

| Wait | Turns of 4 ms | One cadence | Floor |
|---|---|---|---|
| A small window waits for others | Up to 8 | Up to 8 | 0 |
| The worker's tick, and drawing | Not timed | 0.5 (median) | 0.1 |
| The client's turn | 2.3 | 0.7 | 0 |
| From the writer to the commit | 23.3 | 11.5 | 4 |
| Of that: the link's rest | None | About 2 | 0 |
| A ping: the network, the node's turn and the client's | 15.9 | 6.7 | 3 |
| A replica's journal | 12.8 | 4.3 | 1 |
| One write and sync, of which the journal takes 2.5 | 3.2 | 1.4 | 0.5 |
| The reader's tick | 1.4 | 0.9 | 0 |
| **The median lag** | **29** | **15.5** | **5** |

The parts overlap, so they don't add up. Decoding, the commit gate and the commit's notice are off the path: [corrections come early](early-corrections.md), and wait in the client for the acknowledgement.
A batch waits for half of the frame under way, its own, and the one that must follow. A sync took 0.5 ms on a quiet host, and 2 to 3 on a busy one.

## The design

What costs is packets, and only the sender can gather those. So a client's links to other machines rest for up to 3.5 ms, or until a packet is full. Every loop after that turns each millisecond.
A node answers each envelope once, so the answers keep that cadence too. The link to a generator's own node never rests.

## Each change's own gain

`bench/far_nodes.py` on 32 quiet EPYC cores: five nodes of six cores, TLS, a round trip of 2.5 ms, one real disk, and 0.8 of a cell for 9 s. Three runs in turn, with fresh seeds.
The rows after the first are settings of one build. Cores and packets are a machine's, and leave out the switch. No correction was wrong or missing.

| Each row changes the one above | Median lag, ms | p99 | Cores: node and generator | Packets a second |
|---|---|---|---|---|
| 0.4.0 | 12.8, 11.6, 13.6 | 25, 20, 103 | 2.08, 1.85, 2.01 | 5,600 |
| Turns of 4 ms | 17.9, 17.7, 18.3 | 27, 27, 28 | 1.44, 1.36, 1.48 | 4,450 |
| Turns of 1 ms, and rests of 3.5 ms or 128 KiB | 13.3, 13.1, 13.1 | 22, 22, 22 | 1.65, 1.57, 1.69 | 4,800 |
| **Rests end at 32 KiB (chosen)** | 11.1, 11.2, 10.9 | 21, 19, 19 | 1.63, 1.71, 1.63 | 5,600 |
| Workers tick each 0.5 ms, and a loop heeds its disk in mid-turn | 10.2, 10.2, 10.1 | 18, 18, 18 | 1.64, 1.71, 1.66 | 5,600 |

The last row is in the patch (`X_TICK_US`, `X_HEED`), and not in the product. It changes every loop, and has had no tests. It looks worth taking.
The chosen row wasn't run on separate machines, where its packets may cost more. There the third row added about 0.05 cores to the node, and nothing to the tunnel.

## What lost, or wasn't built

| Option | Why |
|---|---|
| The node turns every 2 ms, and follows each frame with an empty one at once (`experiments/two-syncs-a-turn.patch`) | The same acknowledgement with quick disks: 8.3 ms against 8.4. On separate machines its medians were 20 and 20 against 15.5 and 27, in the hosts' noise. Their disks are never idle, so the next frame is seldom empty, and only the period counts. |
| Long turns while the machine is short of CPU | Not built. They save 0.2 cores of 8, for 7 ms. With two of five dead they held no better, as the next table shows. |
| A loop that wakes for each packet | Not built. It would save about 0.5 ms at each end, for more frames. |
| Acknowledging after one sync | It saves 1.7 ms on those machines. But damage to the last frame would then lose acknowledged rounds unseen. |
| All machines send at the same moment | Not built. It needs their clocks to agree, and a node would do all its work at once. |

## Stalls

The same set-up, with disks in memory that take 0.3 ms to sync. Every half second one machine stops for 30 ms, with its network. Rests end at 128 KiB.

| | Median lag, ms | p99 | Worst stream's p99 | Streams over 50 ms, of 620 |
|---|---|---|---|---|
| Two dead, 0.7 of a cell: turns of 4 ms | 22, 21, 23 | 65, 61, 84 | 122, 108, 154 | 516, 523, 544 |
| One cadence | 18, 15, 15 | 81, 55, 55 | 158, 101, 107 | 549, 446, 456 |
| That, with units and workers nicer by 5 | 15, 15, 15 | 63, 59, 59 | 133, 96, 111 | 514, 491, 469 |
| None dead, 0.8 of a cell: full copies | 13, 13, 13 | 48, 54, 52 | 112, 126, 129 | 155, 337, 331 |
| [Thin entries](thin-entries.md) | 13, 13, 13 | 35, 39, 34 | 76, 82, 55 | 23, 44, 2 |

With two dead, the p99 is the stall, the base, and about 10 ms more. The worst stream takes three or four times the stall, so recovery is not yet a small part of it.

**A wrong guess:** that thin entries must have the longer tail, since a late holder costs a hedge. With a base of 10 ms that hedge ends well within 50.
Probably the machine that stalled has less to catch up on, so its own streams recover sooner. That wasn't traced. In one run on separate machines they were no better: 25 and 81 ms, with more steal than most other runs.

## The first second

On the quiet machine the longest lag of a job's first second was 26 to 35 ms, against about 24 in a usual quarter of a second. So cold units, models and connections aren't the cause.
In four runs on five machines, most streams that were late in the first half second were on one machine. In the two that were looked at, its host took 1.4 to 3 cores before the job began. It got a full share of the streams, and kept them for most of a second.
A cure would be to give such a machine fewer from the start. A generator's heap also grows by 10 to 15 MB a second at first, and nothing touches it ahead.

## Loops that wait for a core

On 25 machines at the full load, many late streams were on quiet machines that had taken others' streams. In turns of over 15 ms, their loops waited for a core 50 to 58% of the time, while 1.8 cores were idle on average.
`experiments/loop_ranks.py` changed our threads' attributes every 3 s, in one overloaded job on five machines. These are the waits on the two busiest, in cores:

| | As they are | Units and workers nicer by 5 | Loops at niceness −10 | Each loop alone on a core |
|---|---|---|---|---|
| The node's loop | 0.31 | 0.26 | 0.22 | 0.25 |
| The client's loops | 0.72 | 0.49 | 0.51 | 0.99 |

The last figure proves nothing: those generators probably had two client loops, and the script gave both one core. No setting improved the p99, so none was taken.
