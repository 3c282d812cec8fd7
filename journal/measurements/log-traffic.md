# The log's bytes, packets and CPU

## The roofline

Every replica must get every byte that it saves, and write it once. On the night a round's code is 42.4 bytes. A node receives 44.0 to 44.5 for it, with all framing,
cursors and commits, and writes 45 to 48 to its journal, padding and trailers included. So headers are within 5% of the floor, and only sending to fewer replicas can save bytes.
Packets follow the loops' turns, not the messages.

A frame costs its thread about 155 µs of CPU on this virtual disk, whatever is in it: three sleeps at 40 µs, for work, for the write and for the flush, and little else.
A busy node writes one for each turn.

All runs below are on a 32-thread Zen 5 that other work kept fully loaded.

## Sending each batch to a majority first

`experiments/majority-first.patch` rests the last replicas of each stream. They get nothing, and copy nothing, until a batch is 30 ms late. Five local nodes, five
replicas, 100 streams of distance 15, 200,000 rounds/s, 12 s a run; a paused node is stopped for 2 s.

| Each batch goes to | MB/s to a node | Packets/s at a node | Nodes' cores | Longest lag with one node paused, ms | With two |
|---|---|---|---|---|---|
| **All five (kept)** | 5.6 | 1,630 | 1.58 | 26, 26, 29 | 69, 75 |
| Four | 4.5 | 1,880 | 1.68 | 277, 33, 79 | 474, 466 |
| Three | 3.3 | 1,930 | 1.65 | 505, 465, 846 | not run |

The bytes fall as expected. The packets don't, since each node still has some streams of every client, and a resting replica gossips more. And a replica's log has no gaps, so one that is woken
must first copy all that is unconfirmed, about a second's worth, before its vote counts. That is a stall of half a second under just the failures that five replicas are there to hide.
A cluster that wants the bytes back can set `replicas = 3`, and accept the weaker promise openly. We didn't run this on separate machines, where bytes cost more than on loopback.

Passing batches along a chain of replicas, or through one of them, saves only the client's bytes, and puts one node's pause in every round's way. Erasure codes need larger quorums. Neither was built.

## Smaller changes

| Change | Gain |
|---|---|
| Streams' gossip timers share a grain of 75 ms | Packets between nodes fell from 1,283 and 1,259 a second at each node to 943 and 765, at a tenth of the night on five nodes |
| The journal writes from a huge page | 131 and 143 µs of CPU for 128 KiB, with its sync and a sleep, against 156 and 157 |
| A replica repeats its last and committed marks, and is found in a flat index | The two lookups were 5% of a node's profile, all cache misses. The gain was within the noise of whole runs. |
| `O_DSYNC` for the separate sync | 146 and 148 µs, with as many sleeps. Not taken. |
| Asynchronous writes | 110 and 162 µs, with one sleep less. Not taken: the gain was unsteady. |
