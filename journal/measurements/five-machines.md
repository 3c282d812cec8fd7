# The first target, on five separate machines

The target: `night.toml` holds as a job for 300 s on five 8-core machines, while one is slowed by 40% and recovers, one dies,
a second dies, and both return. `bench/holds.py` judges each run, with the logs of `bench/probe.py`.

## Questions that one machine can't answer

1. With no fault, 26 of 400 streams missed 50 ms on separate machines, and none does on one quiet host. Is that the hosts'
   stalls, or ours? If it is the hosts', does a stall of one machine hurt only the streams that it generates?
2. Do three such machines have the cores for the night at all, with their virtual network's cost?

## Before the hand-over

3dce46d, whose jobs are those of 843e18f. Five EPYC virtual machines with TLS, 3 ms apart at the least. One run each.

| Run | Hosts' share of each machine | Lag p50 / p99, ms | Acknowledgement | Streams over 50 ms | Seconds without a majority |
|---|---|---|---|---|---|
| Calm, 100 s | 8, 4, 21, 2 and 7% | 15 / 70 | 9 / 39 | 86 | 0 |
| 150 s: slowed at 14 s for 20 s, deaths at 49 and 74 s, returns at 110 s | 7, 7, 12, 2 and 11% | 17 / 138 | 11 / 93 | 400 | 5 |

1. It is ours. The calm run never lacked a majority. For its first 19 s one machine's probe missed by 25 to 93 ms in almost every
   second, and about 70 streams were late throughout, which is one generator's share. So a real slow machine is one
   whose host takes a fifth of its time, in stalls of 30 to 50 ms, and it comes and goes within a minute.
2. Three machines have the cores: the one that was looked at was 55% idle. Yet in many seconds 300 streams were late while no probe took over 40 ms.
   A correction crosses this network four times, and a probe's ping twice. Lag was 1.5 to 1.8 times the acknowledgement's delay at
   both quantiles. That points at the trips and the packets, and not at decoding.
3. The first 3 s of a run are late for up to half of the streams, even on calm machines. That alone is 1% of 300 s.
4. The return cost 392 streams 0.8 s of their rounds each.

## With the hand-over

Question: do streams leave a machine that real stalls slow down, without moving for the noise that all machines share? One host has no such stalls, and its links cost nothing.

7e170f0, one run of 180 s, on other hosts, which took 6, 2, 5, 16 and 9%. Slowed at 40 s for 20 s, deaths at 85 and 110 s, returns at 135 s.
Lag was 15 / 69 ms. 147 streams were over 50 ms, or 78 without the 3 s that lacked a majority.

- The slowed machine was shunned within 1.2 s, and few streams were late after that.
- The machine that lost 16% was shunned once, passed for fit after 6 s without load, and was never shunned again. The worst streams were those that it made.
- A death's longest gap was 520 ms, yet 380 streams had 0.6 s of rounds late, and not only the dead generator's 80.
- The return made 165 streams late for 0.05 s each.
- With three machines, up to 350 streams were late together in 12 of the 25 s.

## With early corrections and paced repair

Question: does a correction's lag come down to its acknowledgement's delay on a real network, and is that enough for three machines?

bf65cb7, one run of 180 s with the same faults, on hosts that took 4, 3, 12, 14 and 7%. Lag was 11 / 68 ms, and acknowledgements took 9 / 55.
145 streams were over 50 ms, or 142 without the 1 s that lacked a majority.

- Yes to the first: lag is now 1.28 and 1.24 times the acknowledgement's delay, from 1.69 and 1.52.
- Three machines had over 100 streams late in 3 of the 23 s outside the death, from 12. The hosts differ, so that is only a hint.
- The return hurt again: 340 streams for 0.3 s in each of two seconds, and then 120 for four. Two machines were stalling at once just then, and only one of five may be shunned.
  The two earlier runs gave 0.8 and 0.05 s, so one run says little about a return.

## Three whole runs

Question: does the target hold, with the quicker verdict on slow machines and the cheaper batches? It is defined on separate machines only.

e03bd3d, three runs of 300 s on one set of machines, with fresh seeds. Slowed at 40 s for 40 s, power losses at 120 and 170 s, returns at 220 s. **None holds.** Nothing was wrong or missing.

| Run | Hosts' share of each machine | Lag p50 / p99, ms | Acknowledgement | Refused | Streams over 50 ms | Seconds without a majority | Streams over, without those |
|---|---|---|---|---|---|---|---|
| 1 | 3, 8, 6, 2 and 3% | 12 / 84 | 9 / 75 | 0 | 400 | 10 | 256 |
| 2 | 26, 5, 11, 2 and 3% | 15 / 2,621 | 13 / 2,015 | 6.8M | 400 | 67 | 400 |
| 3 | 14, 6, 10, 13 and 4% | 13 / 1,712 | 10 / 1,671 | 1.5M | 400 | 25 | 400 |

The share of a stream's rounds that were late, as a mean over streams. The limit is 1% for the whole run.

| Run | Calm | One slowed | Calm again | Four machines | Three | The return's 11 s | After it |
|---|---|---|---|---|---|---|---|
| 1 | 0.5% | 2.3% | 0.1% | 0.04% | 7.5% | 8.3% | 0.6% |
| 2 | 0.2% | 1.4% | 0.3% | 40% | 68% | 89% | 8.0% |
| 3 | 0.9% | 5.5% | 1.0% | 1.6% | 25% | 94% | 1.1% |

- What is left is the wait for acknowledgements: their p99 is 77 to 98% of the lag's. With three machines every majority needs all three, and the network runs on their own cores.
- Run 2 had 1,138 moves, where the others had 232 and 253. So an overloaded cluster still moves streams back and forth, against the rule's intent. That isn't traced.
- These runs are worse than the two of 180 s, which had older code, other hosts, and 25 s with three machines in place of 50. No run sets the two builds on the same hosts,
  so **a regression between bf65cb7 and e03bd3d isn't ruled out.** That comes first, with the builds in turn on one cluster.
- Next: a batch's packets and bytes on a survivor, by a profile with two machines dead; and the commits that could ride on the next append.

## Two builds on the same hosts

Questions: is a4278f1 worse than bf65cb7? And where does an acknowledgement wait with three machines: for a core, the disk or the network? One host has neither this network nor these stalls.

Runs of 160 s, one each, in this order: slowed at 19 s for 20 s, power losses at 49 and 64 s, returns at 114 s. These hosts were slower than the last, and took up to 60% of a machine.

| Build | Lag p50 / p99, ms | Late with three machines | Hosts' share of those three |
|---|---|---|---|
| a4278f1 | 86 / 504 | 83% | 3, 6 and 10% |
| bf65cb7 | 44 / 410 | 87% | 5, 19 and 9% |
| a4278f1 with `memcpy` | 21 / 186 | 42% | 2, 7 and 5% |

- **It was a regression.** cf4a04f copied each message's payload with `std::ranges::copy`, which GCC 12 turns into a loop over bytes. That was 24% of the node's loop.
  `bench/batch_cost.py` had shown a gain, because its batches are tiny. The night's have 6 KB.
- **The guess that packets hold the lag was wrong.** The node's loop is full: it runs for three quarters of the time, and waits for a core in the rest, while over two cores idle.
  Its sockets held up to 1.2 MB unread. The kernel took 18% of it, the cipher 16% and other copies 13%. A sync took 1 ms.
- Units under `SCHED_IDLE` cut the loop's wait from 0.28-0.41 of the time to 0.12-0.16, and nearly doubled their own. At nice 10 the loop waited 0.25-0.31. The three took turns every 10 s.
- With three machines, lag was 42 / 257 ms under BBR, these machines' default, and 24 / 178 under CUBIC. That is one run each.

## With socket threads

Questions: is the loop still full, and what holds the lag if not? Does the congestion control still matter?

The same faults, on quicker hosts. One run each.

| Build | Hosts' share, at its worst | Lag p50 / p99, ms | Streams over 50 ms | Seconds without a majority | Streams over, without those |
|---|---|---|---|---|---|
| e335af8 | 26% of one machine | 12 / 32 | 5 | 2 | 3 |
| The same, under Reno | 42% of one, and 20% of a survivor | 15 / 64 | 395 | 10 | 66 |
| 96f93e9 | 38 to 57% of three at once | 17 / 96 | 350 | 16 | 282 |

- No loop is full now: the node's takes 0.35 of a core, its socket thread 0.22, and the generator's 0.3. Half of the cores idle. Reno showed no gain, so the system's default stays.
- The hosts' share decides more than the build does.
- The worst streams have d = 45 or 51 and windows of over a second. They have about 220 corrections in 300 s, so the third late one fails them.
- With three machines stalling, streams circled among those three.

## With shorter paths for long windows

Question: do long windows still miss, now that they are sent in parts, cut wider and retried sooner? Only these hosts stall single cores.

3775d5a, one whole run of 300 s on the slower kind of host. Lag was 13 / 36 ms. With three machines 0.25% of the rounds were late, and in the 20 s after the return 0.08%.
14 streams missed, with or without the 2 s that lacked a majority. The worst twelve have d = 45 or 51. Many of their late windows came on a machine whose host took 20 to 35% for two minutes, to which they had been moved to even out the work.

## With long windows on the steadiest machines

Question: does the target hold now, in three runs of three?

c2505cf, two whole runs on one set of machines, two of whose hosts took 12 to 46% nearly throughout. Neither holds, so there was no third.

| Lag p50 / p99, ms | Streams over 50 ms | Seconds without a majority | Streams over, without those | Moves | Late with three machines | Hosts' share of those three |
|---|---|---|---|---|---|---|
| 14 / 188 | 400 | 55 | 235 | 412 | 74% | 44, 34 and 5% |
| 13 / 217 | 252 | 20 | 193 | 513 | 2.3% | 16, 21 and 0% |

- With all five running, and one at 37%, 0.03 and 0.04% of the rounds were late. Long windows are no longer the worst.
- The heaviest streams moved 15 times. A shunned machine has no streams and so no lateness, was freed, got its share, and was shunned again within a second.

## With relapsed machines kept out

Question: the same, and do the moves end?

2711d5d, three runs of 300 s in a row on one new set of machines, each with an empty cluster and a fresh seed. Its jobs stagger the night's clocks by up to 80 ms, as c2505cf's do.
**One of three holds.** Nothing was wrong, missing or refused.

| Lag p50 / p99, ms | Acknowledgement | Streams over 50 ms | Seconds without a majority | Streams over, without those | The worst one's late share | Late with three machines | Moves | Longest gap |
|---|---|---|---|---|---|---|---|---|
| 8.5 / 26 | 6.4 / 21 | 1 | 1 | 1 | 1.17% | 0.7% | 169 | 638 ms |
| 8.4 / 26 | 6.2 / 22 | 1 | 3 | 0 | 0.70% | 0.5% | 152 | 665 ms |
| 9.2 / 29 | 6.8 / 24 | 6 | 2 | 2 | 1.56% | 2.9% | 199 | 739 ms |

- The hosts took up to 34% of one machine, but seldom much of two. So these runs don't show that the moves end on hosts like the last.
- Outside the faults' first seconds and the 50 s with three machines, at most 0.06% of any phase's rounds were late. That includes the slowed machine and the return.
- What is left: with three machines, 60 to 360 streams are late together every few seconds, mostly in seconds that the probes don't excuse. That isn't traced.
  Three or four such moments fail a stream whose windows last a second.

## Without BBR, and with legs

Question: links now use Reno, and long windows are decoded as their rounds come. Are the spells with three machines gone, and does the target hold in three runs of three?

And do five machines hold two or three times the night, with no fault?

613dd06a, three runs of 300 s in a row on one set of Zen 4 machines, each with an empty cluster and a fresh seed. **All three hold,** the second only without the seconds that the probes excuse.
Nothing was wrong, missing or refused. Servers took 10 cores, and generators 2.8.

| Lag p50 / p99, ms | Acknowledgement | Streams over 50 ms | Seconds without a majority | Streams over, without those | The worst one's late share | Moves | Longest gap |
|---|---|---|---|---|---|---|---|
| 7.6 / 17 | 5.9 / 13 | 0 | 0 | 0 | 0.05% | 207 | 488 ms |
| 8.3 / 108 | 6.3 / 95 | 399 | 11 | 0 | 0.60% | 173 | 515 ms |
| 7.8 / 19 | 6.0 / 15 | 0 | 0 | 0 | 0.93% | 211 | 532 ms |

- The periodic spells are gone: in the first and third runs, under 0.005% of the rounds were late with three machines. [BBR](stalls.md) is the likely cause, but much else changed too, and so did the hosts.
- The second run's misses are one spell of 8 s with three machines left, in which the bare probes found no majority either.
- The third came close. As the two machines returned, a host took half of a survivor, and 157 streams were late.
- With no fault, in one run of 45 s each, twice the night had a lag of 12 / 29 ms, and 6 streams missed. Three times the night fell behind, with refusals.

## After the last changes to shunning and to turns

Question: a busy cell now tries a smaller share before it empties a machine, a returned machine has no probation, and nodes take longer turns. Does the first target still hold?
It is stated for separate machines, whose stalls one host doesn't have.

b4cb4610, once, on Zen 3 machines. **It missed by one stream.** The lag was 12.5 / 30 ms, on 17.5 cores, and the longest gap 0.46 s. Nothing was wrong, missing or refused. The longer turns were taken back afterwards.

That stream has d=51 and never moved. Six of its 262 corrections were late, by at most 85 ms, at 23, 165, 192, 226, 258 and 288 s. The last five are about 31 s apart, which may be a lead. It wasn't traced.
