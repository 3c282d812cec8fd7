# Cheaper replication and stripes, on five machines

## Questions that one machine can't answer

1. What do the local link, envelopes and thin entries each save, with the network's own CPU? Loopback hides that.
2. Why does a machine's return delay the others' streams, and how long is a job's gap after a real power loss?
3. Does the night hold under the first target's faults, and with thin entries or full copies?
4. What rate does one striped stream hold?
5. Does a real power loss on all machines lose anything, now that a node syncs once a turn?

## Method

Five sets of five virtual 8-core machines, one after another, with TLS and five replicas. They were 2 to 4 ms apart, through a tunnel that takes their own cores.
Each run had a new cluster, and a fresh seed unless stated. `bench/machine_time.py` gave the cores, as a machine's mean. *Other* is mostly the tunnel and the kernel's threads, with the sampler.
*Steal* is the most that a host took from one machine. Every run is listed, and none had a wrong or missing correction. One more didn't start, since my script wiped four nodes beside a live one.

**The hosts decide the lag.** In most runs one host or more took 2 to 5 of its machine's 8 cores. Only set D had spells without that.

## The cell

620 streams. At scale 1 they make 6.3M rounds and 197M defects a second. Runs lasted 15 or 20 s, in this order.

| Set | Build | Scale | Busy cores | Units | Node | Generator | Other | Lag: median; p99, ms | Worst stream's p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| A, with probes | c5f07634 | 0.7 | 4.27 | 1.93 | 0.77 | 0.92 | 0.99 | 70; 655 | 1,180 | 5.3 |
| | The local link alone | 0.7 | 4.25 | 2.06 | 0.71 | 0.93 | 1.01 | 295; 2,834, with refusals | 5,734 | 4.8 |
| | ba7ca9d3: and longer turns | 0.7 | 4.49 | 1.71 | 0.81 | 0.85 | 1.28 | 26; 88 | 184 | 3.7 |
| | 05568891: and envelopes | 0.7 | 4.40 | 1.79 | 0.76 | 0.86 | 1.17 | 33; 112 | 412 | 3.0 |
| B, Zen 5 | c5f07634 | 1 | 4.57 | 1.74 | 0.83 | 0.95 | 1.27 | 16; 77 | 205 | 1.5 |
| | The local link alone | 1 | 4.40 | 1.72 | 0.76 | 0.87 | 1.21 | 18; 65 | 137 | 2.3 |
| | eb622505 | 1 | 4.09 | 1.63 | 0.72 | 0.80 | 1.11 | 21; 40 | 85 | 3.5 |
| | That, with thin entries | 1 | 3.80 | 1.64 | 0.59 | 0.80 | 0.91 | 24; 61 | 156 | 2.7 |
| C, Zen 4 | c5f07634 | 1 | 5.58 | 2.39 | 1.00 | 1.14 | 1.18 | 43; 1,139 | 1,737 | 2.5 |
| | 4db0065a: one sync a turn | 1 | 5.21 | 2.40 | 0.86 | 1.05 | 1.08 | 69; 10,158, with refusals | 11,796 | 1.8 |
| | That, thin | 1 | 4.94 | 2.33 | 0.78 | 0.98 | 0.97 | 35; 260 | 721 | 3.0 |
| | c5f07634 | 0.6 | 4.23 | 1.61 | 0.85 | 0.87 | 1.02 | 26; 95 | 131 | 2.3 |
| | 4db0065a | 0.6 | 3.65 | 1.42 | 0.74 | 0.72 | 0.88 | 28; 76 | 175 | 2.9 |
| | That, thin | 0.6 | 3.75 | 1.47 | 0.71 | 0.77 | 0.89 | 31; 183 | 332 | 2.2 |
| D, Zen 3 | bc192575 | 0.6 | 4.42 | 2.00 | 0.68 | 0.92 | 0.94 | 32; 118 | 253 | 3.0 |
| | c5f07634 | 0.5 | 4.46 | 1.75 | 0.89 | 0.88 | 1.22 | 12; 22 | 45 | 0.4 |
| | bc192575 | 0.5 | 3.54 | 1.55 | 0.57 | 0.74 | 0.91 | 19; 30 | 57 | 2.3 |
| | That, thin | 0.5 | 3.22 | 1.60 | 0.48 | 0.73 | 0.80 | 20; 36 | 49 | 0.5 |
| | c5f07634 | 0.5 | 4.47 | 1.78 | 0.87 | 0.91 | 1.22 | 12; 21 | 42 | 0.4 |
| | bc192575 | 0.5 | 3.57 | 1.60 | 0.60 | 0.77 | 0.95 | 18; 28 | 37 | 0.3 |
| | That, thin | 0.5 | 3.43 | 1.60 | 0.50 | 0.73 | 0.82 | 20; 34 | 57 | 2.3 |
| | c5f07634 | 0.5 | 4.28 | 1.71 | 0.83 | 0.87 | 1.10 | 15; 38 | 106 | 1.5 |
| | bc192575 | 0.5 | 3.42 | 1.55 | 0.55 | 0.74 | 0.92 | 17; 26 | 55 | 0.1 |
| | That, thin | 0.5 | 3.18 | 1.57 | 0.46 | 0.72 | 0.77 | 19; 31 | 43 | 0.6 |

- **At half the cell, all CPU is 0.79 to 0.80 of c5f07634's, and 0.72 to 0.77 with thin entries.** At the whole cell it was 0.89 and 0.93, and 0.83 and 0.89 with thin entries, in single runs. The target is 0.75 there.
- The local link alone saved 0.15 cores of the node and the generator in set B, and 0.05 in set A. That is within the noise.
- **The saving costs lag.** On quiet hosts the median rose from 12 to 18 ms, and the p99 from 21 to 28. Nothing here shows that a higher load holds.
- In set C's worst run, the late streams were those of the machine with the busiest host, which kept them. The runs before and after it took them away. That wasn't traced.
- Thin entries send 0.55 of the bytes. With fewer than three steady machines they fall back to full copies, as in set C's last run.

**Wrong guesses.** That envelopes would save an eighth: a machine with no stream of its own spent 0.73 cores in its node and 1.25 in the rest, on receiving and writing alone. So bytes and syncs cost most, and not messages.
And that an idle cluster made 20,000 context switches a second. The probes were running, and they sync a hundred times a second.

## The night, with faults

Set B, eb622505, 85 s. One machine was slowed by 40% from 5 to 15 s. Two lost power, at 27 and 39 s, and returned at 59 s.

| | Full copies | Thin entries |
|---|---|---|
| Lag over the whole run: median; p99, ms | 17; 63 | 20; 68 |
| Streams over 50 ms, outside the faults' first seconds | 331, or 92 outside 3 s without a majority | 289 |
| When they were late | While two were down, and as they returned | Mostly while one was slowed |
| Longest gap of a stream that moved, ms | 249 | 446 |

**Neither holds.** The three survivors each had 3 to 4 cores idle, so cores are no longer what is short on a Zen 5. But every commit then needs all three, and one host took 1.3 cores of its machine.

Thin entries then learnt to avoid a late holder. In set E, a Zen 4, bc192575 ran 0.6 of the night for 25 s, with the machine of the busiest host slowed for 15 s. The median and p99 were 24 and 56 ms with full copies, and 19 and 52 with thin entries.
So that case is no longer worse, in one run each. Full copies stay the default, since their p99 was lower in all five calm pairs in which both kept up.

In set A, at half the night, one machine was cut off and then lost power. The longest gap was 258 ms, and the longest lag 374. Its return showed no stall like the earlier 1.5 s, though up to 22 streams were late in a second ten seconds after it.

## One striped stream

Set B, 07f5c874. One endless d=51 stream, which chose five substreams. That build let the machines' wall clocks into its lag.

| Bulk noise | Rounds/s | Seconds | Fault | Lag: median; p99, ms | Busy cores | Steal |
|---|---|---|---|---|---|---|
| 0.1%, on c5f07634 | 1M | 10 | None | 1,008; 1,802, and 64% refused | 2.2 | 3.1 |
| 0.1% | 1M | 20 | None | 15; 141 | 3.1 | 2.4 |
| 0.1% | 1M | 50 | One loses power at 13 s, and returns at 28 s | 20; 455 | 3.0 | 4.2 |
| 0.3% | 0.6M | 20 | None | 44; 225 | 4.0 | 3.3 |
| 0.1%, set E, bc192575, with one clock | 1M | 20 | None | 21; 406 | 3.7 | 3.6 |
| That, with 15 substreams | 1M | 20 | None | 22; 89 | 3.5 | 1.9 |

It keeps up with nothing refused, but doesn't hold. A stall of any machine that has a substream delays all later rounds. 15 substreams cost no more CPU than five.

## Power losses on all

Set D, bc192575. A quarter of the cell ran for 60 s, three times with one seed: calm, and through power losses on all five machines every 12 s or so, with full copies and with thin entries.
All three counted 3,030,362 shots and 305,886 errors, point for point. The longest lag was 8.2 s. Five losses fell within the first job, and four within the second.

After each loss, `log_holdings` read every disk before its node started.

| | Full copies | Thin entries |
|---|---|---|
| Losses with all five disks read | 4 | 3 |
| Committed batches that no cursor had released | 64,747 | 57,160 |
| Of those, on no majority | 0 | 0 |

**Three readings prove nothing.** In two, one disk took over the 20 s that were allowed, and every batch was on at least two of the other four. That node then stayed down. Why it was slow wasn't traced. The third came after the job had ended.
