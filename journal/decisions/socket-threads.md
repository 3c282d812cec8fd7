# A node on more than one thread

## The problem

On five 8-core machines with TLS, the night filled each node's loop: it ran 75% of the time and waited for a core for the rest, while two cores idled. A quarter of that was a copy that compiled to a loop over bytes.
Of the whole, the system took 18%, the cipher 16%, other copies 13%, the allocator 4% and hashes 2.5%. `bench/batch_cost.py` had shown none of it, since its batches are tiny and the night's are 6 KB.

## Roofline

A node takes in 95 MB/s and sends 28. At 0.17 ns a byte for TCP, 0.31 for the cipher and 0.1 for a copy and two hashes, that is 0.07 cores with warm caches. None of it needs the log's state.
A hand-off costs a wake-up, 27 µs, so it pays only for whole reads and whole turns, and never at light load.

## Options

| Option | Verdict |
|---|---|
| Threads for sockets and the pool, around one log | Chosen. Links, packets, syncs, models and the units' queue stay as they were. |
| Several nodes under one command (`experiments/nodes-as-shards.patch`) | [It wins with 10,000 streams on one machine](#threads-against-shards). It divides the log's loop too, which threads leave whole. But each node has its own links, syncs and models, and only a part of the units for a large window. |
| Loops sharded by stream over one journal | Not built. A client would need a link to each shard, or a thread must deal its messages out, which is the first option and more. Admission's bounds are sums over streams. |

A connection starts on the loop. It moves, with its TLS state and half-read frame, once the loop's turns take over 60% of its time and the connection has brought 320 KB/s for 0.3 s. So a quiet node has no socket thread, nor has one with under four cores.
It never moves back: a job's links end with its generator. The thread has no clock, and unpacks while the loop sleeps. A turn's answers reach it in one letter, and leave in one write for each link.
TLS's records were already joined into one write.

## Each change

One node on five Xeon cores, with 374 streams of the big night at 775,000 rounds/s and 29 MB/s. Single runs, in cores.

| | TLS | Loop | Sockets | Pool | Whole node | Packets a second | Median lag |
|---|---|---|---|---|---|---|---|
| One loop | No | 0.42 | | | 0.55 | 3,230 | 5.4 ms |
| A socket thread | Yes | 0.35 | 0.19 | | 0.67 | 3,210 | 5.8 ms |
| And the pool's thread, with its trims and 13 units | Yes | 0.19 | 0.18 | 0.18 | 0.68 | 3,150 | 6.8 ms |

The first row still has the slow copy, 6% of it. On five machines the loop fell to 0.35, beside 0.22 for sockets, but those hosts were quicker ([five-machines.md](../measurements/five-machines.md)).

- **The pool's trims.** It had its own clock and Asio's timers, and decayed five rates with `exp` for each window: 5% of the node, which a series takes to nothing. Its thread's letters now travel once a turn.
- **AES-128** and encrypting a record at a time weren't measured apart. OpenSSL 3.0 has no VAES code, and these kernels have no TLS.
- **One frame a turn.** The docs said so, but a turn's first append started a frame alone. All others waited for that sync, a turn, their own sync and another turn.
- **Interludes.** A loop on a clock slept through the end of a sync. It now wakes, sends the acknowledgements and any corrections that are ready, and reads nothing, since new appends would start another frame and the clock would be gone.

## When to move

The first threshold was a quarter of a core, and it is over half of why the night cost servers more than 843e18f's. Three local nodes of ten units on 32 quiet EPYC cores, without TLS, in runs of 9 s, in turn:

| | Servers, ns a defect | Median acknowledgement, ms | Median lag |
|---|---|---|---|
| 843e18f | 96.6, 88.8, 86.2 | 7.6, 6.9, 6.8 | 13.0, 12.0, 11.6 |
| Socket threads from a quarter of a core | 100.3, 95.7, 95.0 | 3.9, 3.7, 3.7 | 6.5, 6.3, 6.3 |
| None | 93.0, 93.0, 88.7 | 3.5, 3.5, 3.4 | 6.0, 6.0, 5.9 |

**Half a core was wrong too.** Beside other work a full loop got only 0.55 to 0.6 of one, and in two runs never moved a connection. So the rule counts the turns' time, with their waits for a core. The night wasn't timed again under it.

## Threads against shards

All 10,000 streams of the big night, at a twentieth of their rates, on the same 32 cores. One copy of each stream, runs of 10 s in turn, with a fresh workload for each pair.

| | Holds | Lag p50 / p99, ms | Busiest loop | Pool's thread | Nodes' cores in all |
|---|---|---|---|---|---|
| One node of 28 units, with its threads | 0 of 3 | 618 / 5,276, 230 / 1,565, 135 / 319 | 0.99 | 0.83 to 0.90 | 2.3 to 2.4 |
| Four nodes of seven, as shards | **3 of 3** | 11.6 / 23, 10.9 / 22, 11.2 / 25 | 0.63 to 0.66 | None | 3.5 to 3.6 |

**So threads don't fill a large machine, and shards do.** The one loop's profile is flat, with no function over 5%, and most of it is the first touch of some part of a stream's state. The pool's thread is nearly full too, so trimming the loop wouldn't do.

Shards stay an experiment. The cluster would have to know which nodes share a machine, for replicas, voters and its commands. And each would have its own links, whose packets cost most on separate machines.
A machine of the second target has 8 cores and 625 streams, and its loop takes 0.4 of a core.

## Under faults

The fault runner's nodes are too small for either thread. 13 units and 100 streams of `low_latency` didn't give all five a socket thread in 120 s on four cores, and the recorded streams are too light ever to move.
So its `--all_threads` gives the pool its thread and moves every connection. Eight faults passed so, with seed 3102, among them three and five full disks that were freed with no restart.

## What lost, or wasn't built

- **Pinning each unit to a core** cut the units' wait for a core from 0.36 to 0.28, with the same median lag, in one pair of runs. A pinned unit can't leave a core that another program takes.
- **Reno for BBR** seemed to halve the lag on five machines while the loops were full, and showed nothing afterwards.
- **A Unix socket without TLS for a node's own generator** would save an estimated 0.05 of a machine's eight cores on the night, for a second way to be admitted.
- **A pool's thread on eight cores** would add two hand-offs to each window at any load, since a pool can't move as a connection does.
- **Turns twice as long,** which interludes would allow at about the same delay, saved 8% of the nodes' CPU. Five machines lack margin in lag, and not cores.

## Not measured

One frame a turn and interludes were timed only beside other work that filled the host: five nodes on five cores, 10,800 small batches a second, one run each. The tails were noise, and the medians are a hint.

| | Nodes' cores | Packets a second | Median lag |
|---|---|---|---|
| Neither | 1.12 | 28,500 | 7.4 ms |
| One frame a turn | 1.12 | 30,100 | 7.3 ms |
| And interludes (chosen) | 1.16 | 31,900 | 5.9 ms |
| And turns twice as long | 1.07 | 30,400 | 6.3 ms |

So interludes seem to cost 6% more packets: a link may be written in a turn and again after its sync. These remain to be run on a quiet machine:

1. `bench/batch_cost.py`, in turn with 843e18f. Single runs of its workload on five Xeon cores gave 100 µs before these changes and 90 partway through them, with others' too.
2. `bench/busy_threads.py` with the big night at `--scale 0.05` on 32 cores, as one node and as four shards. That is about 180,000 windows a second. The runs above had about 29,000, and the loop and the pool each took 6 µs for one,
   with their turns. So both would probably be well over the aim of 60%, and shards may win there.
