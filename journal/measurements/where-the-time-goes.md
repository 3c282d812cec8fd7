# Where the time goes

## Questions that one machine can't answer

1. On separate machines, what do the cores do under the night and under one cell of the big night, and which streams are last? Loopback hides the network's cost.
2. Do the witness and the new links, which were only tested with kills, let five machines resume by themselves after real power losses, with an undisturbed job's counts?

## Method

f10ff049, before any speed work, on five virtual Zen 3 machines of 8 cores without AVX-512, with TLS and five replicas. They were at least 2 ms apart, through a tunnel that takes their own cores.
`bench/machine_time.py` sampled each machine every second, and the lags are from each job's report. Each column is one run, with a fresh seed.

The night is the first target at its full size: 400 streams, 2M rounds/s and 122M defects/s. The cell is a sixteenth of the second target: 620 streams, 6.3M rounds/s and 196M defects/s.
The second target's 80 machines weren't borrowed. Cells share only the catalog, and one cell already fails.

## The table

A clocked job takes as long as its clock, so the time that counts is each round's lag. Every machine is in every phase at once. So the tail is given over streams, and not over machines.

| | Night, quiet hosts, 25 s | Night, busy hosts, 60 s | Night with the target's faults, 130 s | Cell, 45 s |
|---|---|---|---|---|
| **From a round's due time, ms: median; slowest 1%** | | | | |
| Drawn | 0.4; 1.7 | 0.5; 3.6 | 0.5; 5.2 | 0.9; 33 |
| Saved on a majority | 8.4; 14 | 16; 51 | 19; 91 | 86; 5,308 |
| Corrected | 10; 19 | 19; 62 | 22; 120 | 158; 8,061 |
| The limit for a median | About 3 | | | |
| **Streams' p99 lag, ms: half; 90%; the last** | 16; 22; 40 | 54; 73; 128 | 102; 145; 332 | 477; 651; 8,454 |
| Streams over 50 ms | 0 | 224 | 400 | 620, and 8% of rounds were refused once |
| **A machine's 8 cores, on average** | | | The three, while two are down | |
| Decoding | 2.05 | 2.34 | 3.45 | 3.28 |
| The node: saving, sending and receiving | 0.77 | 0.82 | 0.80 | 0.91 |
| The generator: drawing, checking and its client | 0.82 | 0.90 | 2.25, with the next row | 1.30 |
| The tunnel, the kernel's threads and the probes | 1.50 | 1.39 | | 1.54 |
| Taken by the host | 0.05 | 0.70 | 0.36 | 0.49 |
| Idle, while a thread waits for the disk | 0.36 | 0.30 | 0.14 | 0.08 |
| Idle otherwise | 2.59 | 1.69 | 1.05 | 0.43 |
| Threads that are ready, and wait for a core | 2.8 | 4.6 | 6.0 | 9.6 |
| MB/s sent; written | 72; 96 | 72; 96 | 64; 99 | 136; 182 |
| Share of the time in which the disk is busy | 0.61 | 0.70 | 0.58 | 0.59 |

The sampler took the generator for another program, which is mended. So its row is the report's `cpu_seconds.clients`, and the next row is what that leaves of the other programs.
The rows come from two kinds of counter, and add up to within 0.2 of 8.

**The limit** is an estimate. A round must cross the network and back once (2 ms), be synced twice (under 1 ms), and have its window decoded, which can overlap with those. So the quiet median is about 3.5 times the limit.
The cell's floor in cores is about 0.55 on a Zen 5, and the network's own: 0.4 to decode, 0.05 to draw and check, and 0.09 to replicate. It took 7.0 here, on slower cores.

## Why the last were last

| Run | The last streams | Cause |
|---|---|---|
| Quiet hosts | Those of d=39 to 51, on any machine | More work in one window. |
| Busy hosts | Those of machines 0, 2 and 4, whose streams' median p99 was 56 to 69 ms, against 43 on the others | Slower machines: their hosts took 0.9 to 1.2 cores, and 0.15 of the others'. With three of five slow, every majority has one. The probes saw no second without a majority. |
| Faults | All, and mostly while two machines were down | Too few cores. Outside the faults' first seconds, the worst stream had 22% of its rounds late. The longest gap of a stream that moved was 524 ms. |
| Cell | The five fastest streams, at 94,000 to 750,000 rounds/s, with p99s of 2.4 to 8.5 s | More work, on machines that were full. Their acknowledgements were late, and they are the ones that met the bound. |

## What it says

- **Four fifths of a median lag pass before the round is saved,** in the three runs of the night. Decoding adds 2 to 3 ms.
- **The machines are busy, so give each less to do.** Decoding is 40 to 47% of the cores that calm runs use. Replication and its network are most of the rest.
- **Threads wait for cores that are idle.** Even on quiet hosts 2.8 wait while 2.9 cores idle, since these kernels [pack threads](many-machines.md#threads-that-wait-beside-idle-cores). Each hand-over between threads pays for that, so fewer of them should cut lag as well as CPU.
- A host that takes an eighth of three machines doubles the median lag, though each still has 1.4 cores idle.

## Power losses

The night ran at a quarter of its rates for 40 s, twice with one seed. In the second run all five machines lost power after about 10 s, and four came back.
Both runs counted 299,191 shots and 14,691 errors, point for point. The longest lag was 5.5 s. After one more power loss on all, with another machine left off, the rest resumed by themselves.
No node took its disk for a copy. These power losses drop unsynced writes but keep `/dev/shm`, which is the harder case for the witness.

## What the fixes cost

The night for 25 s, on the same five machines in turn, in this order.

| | c5f07634 | f10ff049 | c5f07634 | f10ff049 | c5f07634 | f10ff049 |
|---|---|---|---|---|---|---|
| Lag: median; p99, ms | 10.5; 19.8 | 10.2; 20.1 | 10.4; 20.1 | 10.4; 19.5 | 10.0; 50.7 | 9.7; 18.6 |
| Streams over 50 ms | 0 | 1 | 3 | 0 | 86 | 1 |
| Servers' ns a defect | 116 | 119 | 118 | 117 | 113 | 115 |

No difference shows. The fifth run had one stall of half a second, which wasn't traced. The table's first column is the fourth run.
