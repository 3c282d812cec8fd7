# Cells and stripes on 25 machines and more

## Questions that fewer machines can't answer

One machine runs 25 nodes only at a small part of their load, and five machines make only one cell.

1. Do five cells hold five times one cell's load? What grows with the cluster: a machine's CPU, its lag, or the time to start a job?
2. What makes streams late when a rack is lost, so that every cell loses a machine at once, while two others are slow?
3. Does one striped stream's highest rate rise with the machines, from 5 to 10 and 20? How does its tail grow, given that a stall of any of them delays it?

## Method

Virtual 8-core machines in five racks, with TLS and five replicas. They are about 2 ms apart, through a tunnel that takes their own cores. Each job had a fresh seed.
*The part* is `make_big_night.py --machines 25`: 3,120 streams, 30.8M rounds and 970M defects a second. Cores are a machine's mean, by `bench/machine_time.py`, and `bench/holds.py` gave the verdicts.
*Steal* is what the hosts took: the mean, and the most from one machine. Every run is listed, and none had a wrong or missing correction.

## Before any change

2dbbda62, on 25 Zen 4 machines. Nothing held.

| Load | Seconds | Lag: median; p99, ms | Streams over 50 ms | Streams that moved | Busy cores | Units; generator; node | Steal |
|---|---|---|---|---|---|---|---|
| The part | 20 | 50; 3,572, with refusals | 3,097 | 1,507 | 4.95 | 2.14; 0.98; 0.86 | 1.6; 4.4 |
| Half of it | 20 | 24; 152 | 1,588 | 1,777 | 2.94 | 1.11; 0.60; 0.58 | 1.7; 4.5 |
| Half of it | 15 | 21; 58 | 1,102 | 1,320 | 2.98 | 1.12; 0.63; 0.58 | 1.2; 4.2 |
| 0.4 of it. Two machines are slow, and a rack loses power and returns. | 60 | 23; 96 | 2,123 | 2,570 | 2.58 | 0.92; 0.54; 0.52 | 1.2; 4.3 |

- **The acknowledgement is nearly all of the lag:** 19 ms of a median of 21. A lone striped stream, which gets no long turns, is acknowledged in 8.
- **Shunning emptied every machine whose host was busy,** two of five in most cells. At the full load that left the other three with about one idle core each, and two cells fell seconds behind. In the fault run, 70 streams moved six times or more.
- The rack's loss cost a gap of 585 ms, and 1,000 to 1,400 streams were late in each of the next eight seconds. Its return did no harm.

One endless d=51 stream at a round a microsecond, for 12 or 15 s. It kept up in all but the last row, whose backlog grew.

| Bulk noise | Substreams | Lag: median; p99, ms | Median acknowledgement | Busy cores |
|---|---|---|---|---|
| 0.1% | 5, as it chose | 16; 301 | 8 | 1.2 |
| 0.3% | 13, as it chose | 64; 440 | 13 | 2.4 |
| 0.3% | 25 | 36; 301 | 12 | 2.4 |
| 0.5% | 19, as it chose | 791; 1,409 | 22 | 4.2 |
| 0.5% | 50 | 98; 627 | Not read | 4.1 |

So a stream ran at the pace of its slowest machine, with half of all cores idle.

### What steal is

A machine with two busy cores showed 4.4 of steal, so it can't be a quota. A small program ran threads for 2 s that either spun, or slept for 0.5 ms at a time, and added up the time that they lost.

| Eight threads that | The five worst hosts | The five best |
|---|---|---|
| Sleep | 28 to 48% lost, with waits of up to 45 ms | 0 to 2% |
| Spin | 3 to 39% lost, and under 20% on four | 1 to 2% |

So most steal is the wait of a halted virtual core for the host's scheduler. Each wake-up on a round's path pays it.

**Wrong guess: that keeping the cores awake would help.** With a spinner of the idle class on every core, steal fell to 0.6, but half the part had a median of 39 ms and a p99 of 496. The whole part fell 17 s behind, and the 0.1% stream had 55 and 430 ms.
The spinners probably took time from the tunnel, which runs in another control group, or from the cores' other hardware threads. That wasn't traced.

## Questions for five machines

1. Which of a round's waits make up the 19 ms, and what do shorter turns cost in the virtual network's CPU? Local nodes show neither the hosts' wake-ups nor that cost.

Five Zen 4 machines, 3 ms apart, ran 0.8 of a cell for 15 s, in this order. One build took its turns from the environment, and the first three runs also timed their stages.

| A node's turn | Lag: median; p99, ms | Node's cores | Tunnel's | Mean steal |
|---|---|---|---|---|
| 4 ms, as before | 29; 299 | 0.86 | 1.14 | 0.8 |
| 2 ms, with a second sync at once | 20; 48 | 0.91 | 1.13 | 0.8 |
| 1 ms | 16; 31 | 0.87 | 1.08 | 0.6 |
| 4 ms | 35; 199 | 0.79 | 1.00 | 1.6 |
| 2 ms | 20; 56 | 0.89 | 1.10 | 0.8 |
| 1 ms | 27; 114 | 0.89 | 1.09 | 1.2 |
| 2 ms, with thin entries | 26; 81 | 0.77 | 1.02 | 1.2 |

In all but the first and fourth, the client still sent every 4 ms, but listened every 1. Shorter turns cost at most a tenth of a core. The median from a batch's arrival to its saving fell from 10.4 to 3.8 ms, and a ping's from 13 to 6.
The hosts were worse in both runs of 4 ms than in the best of the others, so the p99s prove less than the stages do.

## Questions for the second 25

1. Do stripes that are dealt to the quickest machine, and dealt again when late, cut the tail that a fixed order gave?
2. Does relief in proportion end the herding, and what is left of a rack's loss?

These were Zen 5 machines, so don't compare their times with the first set's too closely. Mean steal was 0.7 to 1.1 cores, and 2.4 to 3.9 on the worst host.

| Bulk noise | Stripes | Seconds | Lag: median; p99, ms | Busy cores | Holds |
|---|---|---|---|---|---|
| 0.1% | 10 substreams | 15 | 17; 47 | 1.3 | Yes |
| 0.3% | 23 | 15 | 25; 113 | 2.2 | No |
| 0.3% | 23, half as wide | 15 | 17; 42 | 2.3 | Yes |
| 0.3% | That, while a machine loses power and returns | 30 | 16; 47, and 76 at most | 2.3 | Yes |
| 0.3%, at 1.5M rounds/s | 25, half as wide | 12 | 5,767; 11,665 | 2.5 | No |
| 0.5% | 25 | 15, twice | 57; 207 and 75; 176 | 3.5; 3.7 | No |
| 0.5% | 25, half as wide | 15 | 55; 1,004 | 3.8 | No |

With relief and turns of 1 ms, the whole part had a median of 20 ms and a p99 of 111, on 4.4 cores, with nothing refused. But 1,585 streams were over 50 ms, and 1,600 moved.
At 0.6 of it, with the same faults as before, the figures were 16 and 73 ms. Two slow machines did little harm after their first 3 s. Once the rack was dead too, 600 to 1,400 streams were late in each second. The longest gap was 682 ms.

## A question for five more

On quiet machines that had taken others' streams, the loops of the node and the client waited for a core in half of their long turns, beside idle cores. Does a higher rank or a core of their own cure that? One machine doesn't show the wait.

Five Zen 5 machines ran 1.1 cells for 68 s, while hosts took 2 to 3.9 cores from three of them. Relief put nearly all streams on the other two, and the lag was 37 ms in the median, with a p99 of 786. A script changed the threads' ranks every 3 s.

| On the busiest machine | The client's loop: cores run; waited | The node's loop |
|---|---|---|
| As built | 0.68; 0.72 | 0.50; 0.31 |
| Units and workers nicer | 0.70; 0.49 | 0.49; 0.26 |
| Loops at niceness -10 | 0.68; 0.51 | 0.46; 0.22 |
| Loops pinned | 0.64; 1.11 | 0.51; 0.26 |
| Loops on cores of their own | 0.65; 0.99 | 0.53; 0.25 |

No setting changed the lag beyond its noise. **Two wrong readings** were that pinning hurts, and that one client's loop is the limit. The script adds up threads of one name, and such a generator probably has two loops, which it then pinned to one core.
On three of those machines alone, the night had a median of 18 ms and a p99 of 150, though no loop waited for long. Each commit then needs all three, and each lost about a core to its host.

## The gap after two deaths

Do bids that don't queue for threads, and fresher batons, shorten a real power loss's gap? The local machine is too busy to time that.

| Build | Longest gap; longest lag, ms | Lag: median; p99 |
|---|---|---|
| 56e557ad | 538; 1,343 | 24; 627 |
| With both changes | 275; 302 | 20; 98 |
| With fresher batons alone | 370; 399 | 21; 104 |
| With both | 330; 639 | 26; 203 |

Those were five Zen 4 machines with 0.6 of a cell, for 14 s. In the last run the bare probes had no majority within 25 ms in 7 of those seconds. With one machine slowed instead, the p99 was 63 ms with 32 hand-overs at once, and 39 with 256.

## The targets, on the finished code

1. Do the first target, the 25 machines' target, and the striped stream's three points hold for their whole length? In how many seconds do the bare probes find no majority?
2. What does a cell now cost beside c5f07634, in turn on the same hosts?
3. Does a striped stream's highest rate triple from 5 machines to 20?

The 25 machines also run as several smaller clusters at once. 80 are not borrowed, since 25 don't hold.

All were Zen 4, and 3 ms apart. The nights, the cell and the first striped runs had d03522d1, and the rest 146ead74, whose job links write at 32 KiB. Probes ran beside the nights, the first striped runs and the part, and cost CPU there. No run had a wrong or missing correction.

### The first target

Three clusters of five ran the night for 300 s at once. One machine was slowed for 60 s, two lost power 40 s apart, and both returned after another minute. **None holds.**

| Mean steal | Lag: median; p99, ms | Longest gap, ms | Seconds without a majority, by the probes | Streams over 50 ms, without those seconds |
|---|---|---|---|---|
| 1.1 | 19; 92 | 405 | 27 | 287 |
| 1.4 | 26; 216 | 312 | 31 | 400 |
| 1.6 | 45; 8,585, with refusals | 1,131 | 106 | 400 |

Only 15 such seconds may be left out, so these hosts can't show the target. But the streams were late outside them too, so the hosts aren't the whole cause.
In the best run, 35% of the rounds were late in the 20 s after the second death, and under 2% in most calm spells. The worst was late before any death. It wasn't traced, and c5f07634 didn't run there, so it may be a regression.

### A cell, in turn with c5f07634

15 s each, on one cluster, in this order.

| Build | Busy cores | Units; generator; node | Lag: median; p99, ms | Mean steal |
|---|---|---|---|---|
| c5f07634 | 5.03 | 2.19; 1.02; 0.89 | 20; 66 | 0.9 |
| New | 4.74 | 1.96; 0.94; 0.80 | 18; 61 | 0.7 |
| c5f07634 | 5.19 | 2.21; 1.06; 0.89 | 29; 209 | 1.1 |
| New | 4.63 | 1.98; 0.88; 0.76 | 29; 166 | 1.6 |
| c5f07634 | 5.05 | 2.25; 1.04; 0.85 | 57; 922 | 1.8 |
| New | 4.83 | 2.07; 0.96; 0.78 | 25; 170 | 0.9 |
| New, with thin entries | 4.70 | 2.15; 0.96; 0.71 | 32; 108 | 1.7 |

**All CPU is 0.89 to 0.96 of c5f07634's,** against a target of 0.75. The lag follows the steal more than the build, so no gain in it is shown.

### Striped streams

Endless streams with the substreams that they chose. *Behind* means that the backlog grew.

| Distance and noise | Rounds/s | Machines | Seconds | Lag: median; p99, ms |
|---|---|---|---|---|
| 51, 0.1%, with a power loss | 1M | 5 | 120 | 21; 330 |
| 51, 0.3% | 0.4M; 0.55M; 0.7M | 5 | 15 | 47; 487. Then 844; 1,147 and 3,097; 6,554, both behind |
| 27, at 0.1, 0.3 and 0.5% | 1M | 5 | 12 | 10; 23. 21; 41. 20; 52 |
| 39, 0.1% | 1M | 5 | 12 | 19; 67 |
| From here on, 146ead74. 51, 0.3% | 0.2M; 0.3M; 0.4M | 5 other ones | 15 | 13; 41. 14; 45. 35; 141 |
| 51, 0.1% | 1M | Those 5 | 30 | 114; 2,179, behind |
| 51, 0.3% | 0.6M; 1M; 1.5M | 20 | 15 | 23; 61. 36; 173. 171; 436 |
| 51, 0.5%, with a power loss | 1M | 20 | 60 | 3,293; 5,243, behind |
| 51, 0.3%, with a power loss | 1M | 10 | 55 | 2,769; 3,211 |
| 39, at 0.3 and 0.5% | 1M | 10 | 12 | 23; 65. 132; 299 |
| 51, 0.1% | 1M | 10 | 12 | 16; 46 |

None of the three points holds on its own number of these machines. At 0.3%, five machines kept up with 0.4M and not 0.55M, and twenty with 1.5M: about three times as much. But five held 0.3M, and twenty didn't hold 0.6M, so the rate that holds isn't shown to triple.
The streams that fell behind had only 4.8 to 5.1 of 8 cores busy, beside one stolen. [A later trace](../decisions/dealt-stripes.md#why-cores-stayed-idle) found too few stripes in flight.

### 25 machines

| Load | Seconds | Lag: median; p99, ms | Streams over 50 ms | Streams that moved | Busy cores |
|---|---|---|---|---|---|
| The part. Two machines are slow for 50 s, and a rack is dead for 40. | 120 | 51; 3,162, with refusals | All | 2,520 | 5.1 |
| 0.3 of it, calm | 25 | 14; 41 | 273 | 1,265 | 2.6 |

The longest gap was 724 ms. The probes of four cells had no majority in 36 to 48 of the 120 seconds, though the injected faults and our own load may have caused that.
Servers and generators took 99 cores, or 4 a machine. The second target allows 3.1.

## Questions for five more machines

1. Is the night that reached 8.6 s a regression? Run it in turn with c5f07634 on the same hosts.
2. Which thread or wait holds a striped stream that falls behind beside idle cores? Local nodes have neither the network's cost nor the hosts' late wake-ups.
3. Does relief still trap a machine that carries others' streams, once the real cost of moves and of the network counts? Two clusters of five run both builds in turn.
4. Do more stripes in flight carry d=51 at 0.3% on ten machines?

All were Zen 5, 2 or 3 ms apart. Lags are the median and the p99, in ms. No run had a wrong or missing correction.

### Relief's trap

It is a fault of [relief](../decisions/relief.md), and three slowed machines bring it about on quiet hosts. *Before* is 3b6e8e3f. Each pair of figures is from the two clusters, which swapped builds between the runs.

| The night, for 30 or 35 s. Three machines are slowed by 40% from 3 s on. | Before | With the fix |
|---|---|---|
| At 0.7 of its rates, and a fourth is slowed at 15 s | 15; 67 and 17; 72 | 15; 66 and 15; 69 |
| The same at 1.15 | 24; 242 and 55; 436 | 29; 283 and 24; 125 |
| At its own rates, and one of the other two is killed at 15 s | **25; 2,294, with refusals and a growing backlog,** and 36; 313 | 24; 446 and 27; 444 |

In the bad run, one machine kept half of all work beside three that had room. With the fix, the p99 was back at 80 to 140 ms within 2 s of the kill.

On an earlier five, with a mean steal of 0.4 to 0.6, 3b6e8e3f had 11; 26 for 30 calm seconds. With the first target's faults in 100 and 90 s, it had 23; 76 and 17; 50.

### The first target, on quiet hosts

The night for 300 s, with the faults as above, on both clusters at once. Each build ran once, so the hosts differ.

| Build | Mean steal | Busy cores | Lag | Longest gap, ms | Streams over 50 ms, outside the faults |
|---|---|---|---|---|---|
| c5f07634 | 0.21 | 4.21 | 13; 48 | 575 | 91 |
| With relief's fix | 0.06 | 3.83 | 12; 31 | 294 | 2 |

Nearly all that was late came while two machines were dead, in a dozen spells of 150 to 190 ms. **A wrong guess** was a stall of a node. The probes of two survivors missed together for 250 ms each time, and the third's didn't. So the link between those two was silent, as it also was at times without load.

### Striped streams beside idle cores

A build that changed its bounds every 3 s showed two causes: the dealer's bound on stripes in flight, and a late machine that lost its substream though the others were full. At 0.3% and 0.8M rounds/s, one machine of five then decoded nothing, while the stream fell 10 s behind.
These runs of 15 s are in turn. *Changed* has twice the bound, leaves substreams on late machines, and borrows no units.

| Bulk noise, rounds/s and machines | 3b6e8e3f | Changed |
|---|---|---|
| 0.1%, 1M, 5 | 24; 66 and 21; 66 | 21; 63 and 50; 154 |
| 0.3%, 0.6M, 5 | 75; 234 and 59; 180 | 43; 194 and 59; 247 |
| 0.3%, 1M, 10 | 91; 190 | 85; 338 and 63; 212 |

All of those kept up, on 4.7 to 6 busy cores, and **none shows a gain in lag.** Earlier, at 0.1% on other hosts, 3b6e8e3f had p99s of 163, 72 and 99. Leaving the substreams gave 78 and 71, and not borrowing too gave 60 and 39.

## Questions for the finished code

1. Does the first target hold in three runs of three, now that relief gives work back, and a relay goes round a silent link?
2. After a power loss on all five machines, is every acknowledged batch on a majority of the disks? Only these machines drop unsynced writes.
3. What does a cell cost, and what is the highest load that holds on five machines and on 25, beside c5f07634?
4. Do 25 machines hold through a rack's loss, and do the striped stream's three points?

25 machines answer the fourth. Before that, they run the others as five clusters at once.

All ran 4eeac33d, on Zen 5 machines 3 ms apart, with fresh seeds. Mean steal was 0.04 to 0.7 cores, far less than in the Zen 4 runs above, so **the hosts explain part of every gain over those.** No run had a wrong or missing correction. [The fault check](fault-check.md) has the power losses.

### The night, on the finished code

Three clusters at once, for 300 s. One machine was slowed from about 35 to 95 s. Two lost power at about 120 and 160 s, and returned at 222.

| Mean steal | Busy cores | Lag | Longest gap, ms | Streams over 50 ms | The worst stream's late rounds | Seconds without a majority, by the probes |
|---|---|---|---|---|---|---|
| 0.05 | 4.25 | 12; 29 | 282 | **0** | 0.56% | 3, not left out |
| 0.30 | 3.76 | 13; 31 | 256 | 1 | 1.45% | 0 |
| 0.37 | 3.83 | 13; 30 | 259 | 1 | 1.55% | 0 |

**One run of three holds.** Each miss is a slow d=51 stream with about one window a second, of which four or five were late in the whole run. Their cause wasn't traced.

### The cell

One cluster ran it for 20 s at a time, in this order.

| Build | Busy cores | Units; generator; node | Lag | Streams over 50 ms | Mean steal |
|---|---|---|---|---|---|
| c5f07634 | 5.49 | 2.15; 1.05; 0.94 | 18; 70 | 373 | 0.45 |
| New | 4.91 | 1.87; 0.97; 0.89 | 14; 31 | 1 | 0.15 |
| c5f07634 | 5.39 | 2.10; 1.05; 0.97 | 15; 34 | 3 | 0.19 |
| New | 4.95 | 1.86; 0.99; 0.92 | 13; 29 | 4 | 0.06 |
| c5f07634 | 5.62 | 2.22; 1.13; 0.98 | 27; 94 | 482 | 0.53 |
| New | 5.28 | 2.10; 1.07; 0.93 | 28; 67 | 499 | 0.67 |

All CPU is 0.89, 0.92 and 0.94 of c5f07634's, against a target of 0.75. Units take two fifths of it, and the rest outside our processes, mostly the virtual network, about a quarter.

Four clusters then ran it for 60 s at other rates. Each entry is the p99, and the streams over 50 ms.

| Share of the cell's rates | c5f07634 | New |
|---|---|---|
| 0.6 | 26, 1 | |
| 0.8 | **26, 0.** 34, 5. 38, 13 | **28, 0.** 36, 21 |
| 1 | 35, 8. 43, 212. 49, 156 | 37, 3. 41, 33. 52, 126 |
| 1.1 | | 76, 462 |
| 1.2 | 104, 611 | 114, 609. 610, 620 |

Both builds held 0.8 once, on the same hosts. **So the highest load that holds hasn't risen,** where the target was 1.5 times. In the new build's worse run at 0.8, a generator also lost 49 streams to a takeover with no fault, which wasn't traced.

### 25 machines, on the finished code

*Faults:* two machines in different cells are slowed for 150 s, and a rack is dead for 100 of those. No probes ran.

| Share of the part | Seconds | Lag | Streams over 50 ms, of 3,120 | Longest gap, ms | Busy cores |
|---|---|---|---|---|---|
| 1, with faults | 300 | 26; 119 | 2,868 | 1,085 | 5.46 |
| 0.6, calm | 60 | 11; 25 | 6 | 140 | 3.82 |
| 0.4, calm | 60 | 10; 21 | **0** | 72 | 3.04 |
| 0.4, with faults | 300 | 10; 25 | 1 | 281 | 2.84 |

Nothing was refused. The whole part is late even while calm, with p99s of over 100 ms in each 8 s. A cell's knee is at about 5.3 busy cores of 8, so one that loses two machines of five is far past it.
Servers and generators took 99 cores by `cpu_seconds`, or 4 a machine, where the second target allows 3.1. 80 machines weren't borrowed, since 25 don't hold.

### Stripes, on the finished code

| Distance and noise | Rounds/s | Machines | Seconds | Lag | Busy cores |
|---|---|---|---|---|---|
| 51, 0.1%, with a power loss | 1M | 5 | 120 | 28; 177 | 4.8 |
| 51, 0.1% | 1M | 10 | 20 | **10; 17** | 3.1 |
| 51, 0.3% | 0.2M; 0.3M; 0.4M | 5 | 20; 30; 30 | **17; 40.** 24; 79. 38; 184 | 3.4; 4.5; 5.3 |
| 51, 0.3% | 0.7M | 5 | 15 | 852; 1,507, behind and with refusals | 6.4 |
| 51, 0.3% | 0.7M; 1M | 20 | 20 | **14; 27.** 19; 81 | 2.4; 3.2 |
| 51, 0.3% | 1M | 10; 25 | 20; 30 | 31; 117. **19; 40** | 5.2; 2.9 |
| 51, 0.5% | 1M | 20; 25 | 20 | 189; 791, behind. 65; 309 | 5.8; 4.9 |
| 39, 0.1% | 1M | 5 | 20 | **13; 29** | 3.6 |
| 39, at 0.3 and 0.5% | 1M | 10 | 20 | **12; 22.** 38; 295 | 3.7; 5.8 |
| 27, at 0.1, 0.3 and 0.5% | 1M | 5 | 15; 20; 15 | **8; 18. 16; 32.** 30; 72 | 1.9; 4.1; 5.2 |

Bold runs hold. None of the three points holds on its own 5, 10 or 20 machines. At 0.3%, five held 0.2M and not 0.3M, and twenty held 0.7M and not 1M. That is a rise of 2.3 to 5 times, from single runs, and the five had the busier hosts.
