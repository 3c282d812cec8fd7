# Fewer turns, packets and syncs

25 machines [need about a fifth less CPU](../measurements/many-machines.md#what-holds-it). This looked for it in the node, and **didn't find it**. What was kept saves a node with many small streams 1 to 5%.

## Where it goes

A busy machine uses about 6 cores. The node has 0.8 of them: 0.45 for its loop, 0.3 for sockets and 0.07 for the disk. So even a free node would save only a seventh.
The network's tunnel has 1.4. A least-squares fit over 2,745 intervals of two runs on 25 machines gave it 0.7 cores, plus 27 µs a packet and 0.2 cores for each 100 MB/s received. Syncs had no weight.

| Guess | What was found |
|---|---|
| The disk gets a third more bytes than the network brings | A machine's own generator sends by loopback, which the network's counter omits. One that generated nothing received 154 MB/s and wrote 168. |
| The kernel's threads work for the disk | In the profile, most are the virtual network's. |
| Packing is slow, since each number is a call | A reply and its record take 0.31 µs with warm caches, and 0.29 inline. Not kept. |
| A copy or a hash stands out | Copies take 6% of a local node with TLS, and hashes 3%. No function of ours has 1%. |

With small batches, about 45% of a node's CPU is by the turn: the disk's thread, the wake-up after a sync, and the system calls for sockets. That left turns and packets.

## On five machines

Question: which way of taking fewer turns saves packets and CPU, and at what lag? Packets are cheap on loopback, so only separate machines can tell.

`experiments/turn-modes.patch` changes its mode every 5 s, on all machines together. They ran one cell of the big night for 330 s, once, and one lost power at 170 s.
Their hosts took up to 22%, and the median lag was 29 ms. Each figure is the mean of four spells, for one machine. The modes always came in this order, so each inherits the backlog of the one before.

| Mode | Busy cores: five machines; four | Packets a second, in thousands | Late rounds, % |
|---|---|---|---|
| As it is | 5.17; 5.93 | 12.4; 12.5 | 17; 8 |
| The node's turns twice as long | 5.23; 5.84 | 12.6; 12.2 | 11; 6 |
| The socket thread on the clock | 5.25; 5.83 | 12.8; 12.8 | 5; 2 |
| No interludes | 5.14; 5.98 | 12.0; 12.9 | 10; 6 |
| The client's turns twice as long | 5.30; 5.85 | 12.3; 12.3 | 12; 5 |
| Both twice as long | 5.25; 5.81 | 12.0; 11.9 | 5; 8 |
| Both, and the socket thread | 5.17; 5.79 | 11.7; 12.2 | 9; 7 |
| The client's, the socket thread, and no interludes | 5.17; 5.73 | 11.6; 11.7 | 9; 7 |

No mode saves over 3.4%, and single spells had from 0 to 32% of their rounds late. **A machine that is short of cores seems to lengthen its turns by itself:** its threads wait about as long as they run,
and it had half the packets of the calmer machines in the fit. So a longer clock saves CPU only where there is some to spare. The bound of 2 ms under load stays.

## On one machine

`bench/batch_cost.py --streams 600`, on four Xeon cores of a shared host, in turn. Each row adds a change.

| | Nodes, µs a batch | With 2,000 slow streams: µs a second for each, on a replica |
|---|---|---|
| Before | 146.4, 143.8 | |
| Kept: a frame builds no path, and asks for its file's links without its times | 139.5, 142.4 | 94 |
| Not kept: among 256 streams or more, the period for a load is twice as long. Slow streams wait up to 4 ms, for 2. | 133.4, 139.2 | 87 |

The last row is `experiments/longer-turns.patch`. It saves little of all CPU, and its cost in lag wasn't measured. In it, a few streams keep their period, since a producer that waits for each answer would be slowed by it.

In turn on those cores, on a host so busy that p99 lags reached 610 and 90 ms, 843e18f took 126.3, 138.4, 125.6 µs a batch, and the build **with that patch** 90.6, 102.6, 106.1. That is 0.81 by the medians, and the aim was 0.6. Before both changes, one pair of runs gave 0.82.
**None of this was timed on a quiet 32-core machine.** The patch gives `night.toml` turns of 2 ms for 1. Its lag and its CPU, last 1.10 of 843e18f's, weren't measured with them.

## What is left

None of these was built, and the gains are estimates. The socket thread took 0.33 cores for 165 MB/s even with few wake-ups, so its cost is by the byte.

- A cipher with VAES, which OpenSSL 3.0 lacks: up to 0.15 cores a machine, with the client's.
- No TLS between a node and its own generator: 0.05.
- Fewer bytes for a defect than today's 6 bits, or rounds on fewer than five replicas. Only those reach the tunnel too.
