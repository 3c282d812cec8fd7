# The big night on separate machines

A 25th of the big night needs about four cores, so its part for 25 machines needs over a hundred. One 32-core machine has run its 10,000 streams only at a hundredth of their rates.
That leaves what only separate machines can show: whether the load spreads evenly over cells, and what a lost rack and slow machines do to it at full rate.

The machines are virtual, with 8 cores each, on shared hosts. They use TLS and `replicas = 5`, with ids that run along the racks. Their network goes through a tunnel that takes their own cores.
[Five machines](five-machines.md) has the first target's runs.

## Before

`night.toml` as a job, with its `count` multiplied, on virtual Zen 5 machines of 8 cores with TLS and `replicas = 5`. One machine is killed halfway. Single runs.
None holds strictly: a few machines lose up to 40% of their time to their hosts, and these runs are from before streams left a slow machine.

| Machines | Rounds/s | Streams | Run | Median lag | p99 lag | Streams within 50 ms | Rounds refused at least once |
|---|---|---|---|---|---|---|---|
| 25 | 11M | 2,000 | 60 s | 19 ms | 0.3 s | 38% | 0 |
| 100 | 20M | 4,000 | 40 s | 11 ms | 3.2 s | 92% | 0.2% |
| 100 | 50M | 10,000 | 120 s | 29 ms | 8.5 s | 0.2% | 0.6%, and as many were still behind when it was cancelled |

## The first try

Question: do 25 machines in five racks keep up with their part at 60c96eb, calm and then with two slow machines and a lost rack? If not, which thread or machine is full?

One run of 150 s, with seed 7001: 3,120 streams, 30.8M rounds/s and 969M defects/s. Two machines were slowed from 51 s on, and a rack lost power at 86 s. **They keep up, and don't hold.**
Nothing was wrong, missing or refused. Servers took 59 ns a defect and generators 22. Submitting took 12 s, with the models' building, and the clocks ran 5 s later.

| Lag p50 / p99, ms | Acknowledgement | Streams over 50 ms | Late rounds: calm, two slow, a rack lost too | Moves | Longest gap |
|---|---|---|---|---|---|
| 16 / 96 | 13 / 60 | 2,357 | 2.5, 0.4, 2.8% | 858 | 2.1 s |

- No thread is full. A machine's units take 1.8 cores, its generator 1.0, its node 0.8, and the tunnel with the kernel's threads 1.3.
- Streams went back to a machine that was still slowed, since another was late.
- **Every thread waits for a core about as long as it runs, while three cores idle.**

## Threads that wait beside idle cores

Question: why do they wait, and what can an unprivileged program do about it? It doesn't happen on the 32-core machine. One cell, on five machines, is enough to see.

Their kernel is set to pack threads onto few cores, which is why idle ones aren't used. That is the machines' policy, and we leave it. What a program can choose is which of its own threads waits.
A script changed the running threads' attributes in turns. The load was one cell's: 620 streams and 197M defects/s.

Three Zen 5 machines of five, in jobs of 16 s. Each entry is one job's lag at p50 / p99 in ms, and the largest share that a host took of a machine.

| Threads | First job | Second job |
|---|---|---|
| As they are | 39 / 132, 16% | 100 / 340, 31% |
| The node's loops in real time, which needs privilege | 42 / 171, 28% | 37 / 171, 20% |
| Each unit pinned to a core (four jobs) | 23 / 100, 5%; 49 / 289, 21% | 57 / 201, 24%; 52 / 664, 16% |
| Units under `SCHED_IDLE` | 27 / 795, 18% | 22 / 257, 8% |
| That, and pinned | 32 / 123, 25% | 14 / 40, 1% |

Nine tenths of the first row's lag is the wait for an acknowledgement. The hosts' noise hides much, so the next test took turns every 4 s, within two jobs of 58 s. It had five Zen 4 machines,
of which one's host took 65%. These are medians over 15 to 19 seconds each, of the timeline's figures, which run higher than a whole job's.

| Units | p50 | p99 |
|---|---|---|
| As they are | 117 | 231 |
| Pinned | 92 | 173 |
| Niceness 10 | 68 | 129 |
| Both | 71 | 127 |

- **Chosen: niceness 5.** It takes three quarters as much weight off the units as 10 does, and leaves them a quarter of a core that a stranger's program wants, not a tenth. Pinning adds nothing to it.
- **A spinning thread of the lowest rank on each core,** to keep cores from halting, made over half of all rounds late. The guess had been that waking a halted core was the cost.
- Two more tests were wasted. In one the script died. In the other, three Zen 4 machines couldn't carry the load at all.
- So the wall is CPU. With a rack lost and a machine slow, a cell's other three have 6.2 of 8 cores busy, and their hosts may take the rest.

## With shedding, legs and ranks

Question: a short cell can now shed streams, long windows are decoded as their rounds come, loops outweigh units, and generators cost less. How near do 25 machines come, over the whole 300 s?
Shedding needs several cells, so five machines can't show it.

ec548a7a, one run with seed 7003, on Zen 5. Two machines were slowed from 60 to 200 s, and a rack was lost from 120 to 240. Nothing was wrong, missing or refused. Servers took 61 ns a defect, and generators 22.

| Lag p50 / p99, ms | Acknowledgement | Streams over 50 ms | Late rounds: calm, two slow, the loss's first 10 s, its rest, the return's first 20 s | Moves | Longest gap |
|---|---|---|---|---|---|
| 18 / 72 | 15 / 48 | 1,932 | 0.13, 0.8, 7.7, 2.1, 3.2% | 1,330 | 1.5 s |

- **Shunning made the shortage.** Besides the two slow machines, three others stood nearly empty, two of them with hosts that took only 3 to 5%. So 15 machines carried the load, at 6.5 of 8 cores.
  There 1 to 4% of rounds are late, and at 5.6 cores 0.1%. Shedding only moved streams among equally full cells.
- The network costs more than decoding. In calm, units took 41 cores in all, the tunnel and the kernel's threads 38, and our own threads that handle sockets 18.

## With smaller shares for mediocre machines

Question: do all fit machines now carry load while the rack is lost, and does that hold? If not, what part of the load does?

d4116739, on one new set of Zen 5 machines, with the same faults. Each load ran once, on an empty cluster. **Neither holds.** Nothing was wrong, missing or refused, and the probes excused no second for all cells.

| Load | Seed | Lag p50 / p99, ms | Streams over 50 ms | Late rounds: calm, two slow, the loss's first 10 s, its rest, the return's first 20 s | ns a defect | Moves | Longest gap |
|---|---|---|---|---|---|---|---|
| The whole part | 7004 | 15 / 53 | 1,252 of 3,120 | 3.0, 0.4, 3.9, 0.8, 0.6% | 61 + 22 | 688 | 1.3 s |
| Half (`--machines 12.5`) | 7005 | 9.2 / 26 | 1 of 1,570 | 0.03, 0.02, 0.05, 0.08, 0.03% | 77 + 27 | 334 | 1.1 s |

- That one stream has d=51 and 101 rounds a second. One of its hundred corrections was late.
- All 18 fit machines now carry load while the rack is lost. One cell with a dead and a slow machine had only 0.3% of its rounds late.
- The misses are where hosts add faults of their own. In calm they took 14 to 25% of three machines of one cell, which had 16% of its rounds late. The other cell with a dead and a slow machine needed a third that lost 7 to 23%.
- The run before had 70% more packets than the first, from a quicker turn in two client loops. One loop and fuller packets took most of that back.

## With a third machine shunned only for its own stalls

Question: that rule, and the one that gives no trial to a machine with delayed wake-ups, have only been simulated. Do they help on 25 machines, and does half of the load hold?

f5b1b1ca, on another set of Zen 5 machines, with the same faults, once each. **Half holds, and the whole part doesn't.** Nothing was wrong, missing or refused.
These hosts were a little calmer than the last, so the gain isn't all the rules'.

| Load | Seed | Lag p50 / p99, ms | Streams over 50 ms | Late rounds: calm, two slow, the loss's first 10 s, its rest, the return's first 20 s | ns a defect | Moves | Longest gap |
|---|---|---|---|---|---|---|---|
| The whole part | 7006 | 15 / 39 | 69 of 3,120 | 0.16, 0.11, 0.5, 0.45, 1.0% | 64 + 23 | 788 | 1.4 s |
| Half | 7007 | 8.5 / 21 | 0 of 1,570 | 0.00, 0.01, 0.45, 0.05, 0.00% | 78 + 28 | 406 | 1.0 s |

## Why those 69 missed

**Wrong guess: that the machines' own stalls would excuse them.** The judge had left out a second only if no probe of any cell had a majority. It now goes by each stream's cell, all of whose probes must miss at one moment.
A stream that was shed gets nothing, since no probe pings its replicas.

| Seed | Seconds left out, summed over five cells | With 10% of a needed machine stolen | Streams over 50 ms, with those seconds | Without them |
|---|---|---|---|---|
| 7004 | 8 | 5 | 1,252 | 1,200 |
| 7006 | 3 | 2 | 69 | 61 |

The probes share cores with the load, so the seconds without steal may be our own doing.

**Wrong guess: that large windows decode late.** Streams of every distance from 5 to 51 had 0.8 to 1.1 s of late rounds on average. Large ones miss because one window is 1 to 3 s of their rounds.
A report has no stage for each correction, so the stage is inferred. The p99 of making rounds was 2.4 ms, of acknowledgements 31, and of lag 39.
In a quarter of the cells' seconds, the loop of a node that wasn't slowed had a turn of over 20 ms, and those seconds had 81% of all lateness. Such turns ran for 13 ms and waited for 14. 40 of the 69 ended on two machines.

| If nothing had been late (the spans overlap) | Streams that would still miss |
|---|---|
| In the first 10 s without the rack | 56 |
| Before its loss | 42 |
| In the first 1.8 s of [its return](../decisions/returns.md#questions-in-turns) | 36 |
| In four spells of 6 to 13 s, in which a cell of four shunned one more machine | 23 |
| In those spells, and the return's first 20 s | 19 |

## What holds it

- Two thirds of the streams that missed have d = 39 or more. The slowest has a hundred corrections in a run, so it needs a late share of about 0.1%, and not 1%.
- That share needs machines with over two idle cores. With a rack lost they have two. So about a fifth less CPU should do it, and the night still takes a tenth more than in 843e18f.
- A cell sheds streams for load, and not for lateness. So one that needs a machine with a noisy host for every majority keeps its streams, and that machine keeps generating.
- The longest gap is over 1 s in every run, against 0.5 s on five machines. That isn't traced.

80 machines weren't tried, since 25 don't hold.

## Fewer turns

Question: a fit of those runs says that the machines' network costs 27 µs a packet, and little by the byte. Which way of taking fewer turns cuts packets and CPU, and at what lag?
Loopback has no such cost. One cell of five machines can show it, with a build that changes its way every 5 s.

## With a gentler return

Question: half of the 69 misses came from the first two seconds of the rack's return, and most others followed the shunning of a fourth machine. Both are mended in the simulator, as is the long gap.
Do 25 machines hold now? Both causes need several busy cells.

7d43702c, seed 7009, once. **It fell behind, and says nothing of those cures.** These were Zen 4 machines, and their hosts took 10 to 51% of about eight of them at any time.
The others had one idle core before any fault. The median lag was 36 ms and the p99 12 s, and 150 million offers of a round were refused. Nothing was wrong.
Units took 50 cores on the 24 machines whose logs came back, against 41 on 25 of Zen 5. The report was lost, with the last machine's files.

The question stands, so it is asked once more, of the final code. That run, on Zen 4 again, also fell behind and refused rounds, with a p99 of 463 ms. Nothing was wrong. A regression isn't excluded.
