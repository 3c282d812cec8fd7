# Streams on busy hosts

## The problem

[The first rule](hand-over.md) was fitted to one slow machine among four quiet ones. The generators' logs, the probes and the reports of [three runs on five virtual machines](../measurements/five-machines.md) showed what else happens.

| What was seen | Cause |
|---|---|
| A machine that was slowed by 40% kept its streams for 12 s, and 4 to 23% of all rounds were late in each of those. | The one place was held by a machine with a lateness of 0.05. The slowed one had 0.54. |
| With three machines left, one generator's streams had a lateness of 5.2, and another's 0.2 to 1.2. The second was given none. | It had been shunned when the others died, so it inherited nothing. Then it counted as late for stalls of 0.08, where 0.01 was usual. |
| 1,138 moves in one run | A machine that was late lost every stream that was 250 ms behind, though all were that far behind. Returned machines without streams also pulled the median down. |
| After a death, 380 of 400 streams were late. | Not the dead decoder, which routes left in time, but [catching up](returns.md#after-a-death). With that mended, a first death made 173 and 324 late in two runs. In the simulator only its own streams pass 100 ms, with or without what follows. |
| Later, with two places: three machines lost 38 to 57% of their time, and streams circled among those. | The median machine was one of them. |

**The budget.** A stream may have 3 s of its 300 late. A hand-over costs it at most a few hundredths of a second, and a spell of 20 s on a machine that loses a fifth of its time costs about 2 s. So moving is cheap, until the machines that are left lack room.
A commit needs any three of five. So a stream on a quiet machine feels nothing of two that stall, and of three only when all stall at the same instant.

## What each change gained

`VirtualMachines.OnBusyHostsHaveFewRoundsLate` with `SEAMGRID_SECONDS=200`, six seeds. Each simulated machine has spells of 5 to 25 s in which it loses 5 to 26% of its time. Each row adds to the one above.

| Change | Late corrections, mean | Of the worst stream, mean | Hand-overs |
|---|---|---|---|
| None | 1.35% | 2.6% | 81 |
| Any minority may be shunned | 1.02% | 1.9% | 145 |
| A stream is decoded on its generator's node | 1.24% | 2.3% | 145 |
| The least late gives its place to one that is twice as bad; a slack of 15% | 0.85% | 1.5% | 157 |

**Decoding at home lost in the simulator,** in every seed. After a stall all of a generator's backlog meets one node's units. But the simulator's network costs no CPU time, and on the real machines corrections
were 28 MB/s a node beside 95 of rounds. It also needs no rule to keep decoding off a machine that is shunned, or has just returned, which looks idle to every route. We kept it for those reasons. No run on separate machines has compared the two.

| Simulated fault | Before | Now |
|---|---|---|
| Two machines stall at once | 2.6% late, and 12% of the worst stream | None |
| Three stall, each for a third of the time | Not run | 0.7%, on the two that are well |

## Overload

Five toy generators with 100 streams, for 300 s. One has room for half of an equal share, and streams fall behind by what their machine lacks.

| Each other machine's room | Before: takeovers, hand-overs, work late | Now |
|---|---|---|
| 1.4, so four are enough | 10, 126, 0.1% | 17, 101, 0.1% |
| 1.24, so the weak one is just needed | 18,166, 40, 99% | 91, 538, 50% |
| 1.1, so all five aren't enough | 117, 121, 67% | 139, 263, 78% |

The storm needs a cluster that is *nearly* large enough. There the median machine keeps up, so whichever is fullest is blamed, and its streams make the next one the fullest.

- **Failed:** a machine that the others soon needed again wasn't shunned for a while. Another was shunned in its place, every 28 s, with 282 takeovers in 120 s. The memory has to be every machine's.
- **Failed:** all or nothing. A machine that is needed fills up to an equal share again, and is late again. So a late one now lowers its capacity by degrees.
- Half of the work is still late in the second row, where a perfect split has none. A capacity that is learned from lateness has to be late now and then. These toys report no speed, which real nodes do.
- The third row is a little worse than before. Nothing can hold there.

A second look found that the falling capacity did more harm than good here. Each row adds to the one above, on one seed.

| Takeovers, and work late | Room of 1.1 | Room of 1.24 |
|---|---|---|
| As it then stood | 97, 72% | 132, 64% |
| No falling capacity; and all stay needed while any is overloaded | 14, 27% | 84, 23% |
| Only machines above the mean give streams | 14, 42% | 204, 23% |
| One that was over its share before it was late isn't shunned; a late one evens out with less slack | 14, 21% | 37, 23% |

The third row changed only the order of moves, so the second was partly luck. The log showed the two fullest machines shunned, then the next two, and so on. The last row has 0 to 37 takeovers and 21 to 24% on eight seeds.
What is left is the weak machine's own share. If the toys tell their speeds, as nodes do, nothing is late or moves after the first minute.

## Three of five

A third machine may be shunned if it and two others are seen to stall, against the second best.
**Failed:** without "seen to stall". When each machine was late in turn, three were on probation at once, and two had all the work for good.

## A return

A node that starts reads 1.2 GB of models and journal, and its host then takes up to 40% of its time for 6 s. Streams came within 7 s, and the worst streams of an otherwise good run were those.
They had windows of over a second, so three late corrections fail them. A returning machine now waits until 95% of its replicas are level and have their models, and 8 s after its generator's start unless the others are late.
Neither was timed by itself.

## Large windows

With cheaper batches, a run of 300 s had only 14 streams over 50 ms, all of distance 45 or 51. Their windows take 20 ms and come once a second. Most were late on a machine whose host took 20 to 35%,
while two others lost under 5%. Lateness counts only stalls of over 20 ms, and is a mean over streams, so it hardly saw that.

A host takes its time when an idle core wakes. So a generator now reports the mean delay of its ticks, and streams with twice the mean window keep to the machines where that is least. In the night those are about 55 streams, with 9% of the defects.
In the next run, on worse hosts, they were no longer the worst streams. It didn't hold: two of the three survivors lost 34 and 44% of their time.

## A machine that seems well without streams

That run and the next moved their heaviest streams 15 times each. **Wrong guess:** that evening out by speed oscillates. The logs show a machine that lost 36% of its time, with a lateness of 0.00 whenever it had no streams.
It was shunned seven times in one run. Worst was when it gave its place to one that had reached 0.07: it got all of that one's streams at once, and lag rose to 2.7 s.
One that has relapsed now stays out while its ticks are delayed, unless others reach 0.25. In the simulator, `crowded_host` imitates such a machine: random stops of up to 10 ms, and some of 20 to 80 ms while it has streams.
Two of five lost 30 and 45%. The test passed on its one seed, but once [busy machines wanted shunned ones back](#when-cpu-time-is-short), the two took turns on 12 of 17.
Now a machine whose wake-ups are delayed twice as long as the best one's, plus 0.4 ms, gets no trial at all. On nine seeds of nine, nothing moved or was late in the last 20 s, and eight that were looked at needed 13 or 14 hand-overs in all.
**Failed:** judging that by the mean over 10 s, which would keep a slowed machine out for 25 s after its recovery. The bound is fitted to the simulator, and no real host's figure is known. The generator's log now gives it.

## When CPU time is short

Two runs on 25 virtual machines lost a rack while two other machines were slowed by 40%. Their units were a quarter busy in calm, which is over half of all CPU time.

| What was seen | Cause | Cure |
|---|---|---|
| Streams went back to a slowed machine, and stayed | By reading, since the log ended early: one of the other three paused, the slowed one was an heir, and lost its place | One that still stutters inherits nothing and isn't freed. A long stall counts no more than one of 90 ms does, for each second. |
| Two machines of five had all the streams, with lags of seconds | Three were shunned | A third goes only if two have room. |
| Lags of 1 to 2 s at a takeover | Probably that a late machine sent no batons | It sends them. |
| 15 machines carried everything, while some that lost 2 to 5% of their time stayed empty for minutes | A hiccup of 0.06 emptied one, and each relapse doubled its time | See below. |
| Five or six more were shunned just after the loss, and after the return | A full machine's loops wait for cores, which looks like a busy host | The same |

At 5.6 of 8 cores 0.1% of the rounds were late, and at 6.5 it was 1 to 4%. Those are units that are about 31 and 39% busy. So emptying a mediocre machine is free below that knee, and costs more than it gains above it.
There it now lowers its share by degrees, and only one that is far behind is shunned. Unlike the capacity that was dropped above, this one stops at half, and returns at once under overload.

**Wrong guess:** that all or nothing is about right, since a machine is shunned when its streams have suffered about what a move costs. That left out what the others pay.

In the next run, on other hosts, 1,252 streams missed in place of 1,932. With the rack lost 0.9% of the rounds were late, from 2.4, and 108 streams were shed, from 546. Two cases were left:

- Beside machines that stalled, healthy ones that were merely full were shunned in turn, which left two. A third now goes only for its own stalls, and never a second of four. That hasn't been timed on such hosts.
- A cell in which every majority needs a stalling machine is late as a whole. It sheds streams only for its load, and not for its lateness.

## Grey failures on one host

Five nodes with TLS and journals in memory shared four cores of a host with a load of 130. The job was 45 streams of the night, up to distance 33, at a scale of 0.15, so far below 80% of what they hold. Each row is one run of 18 s, with 11 s of the fault.

| Fault | Streams over 50 ms | Longest gap, ms | `status` names it after |
|---|---|---|---|
| None | 0 | | |
| Stopped for 4, 7 or 9 ms of every 10 | **14**, 0, 0 | | 6, 2, 1 s |
| For 40 ms of every 100, at 0.25 | 0 | | 1 s |
| Syncs of 20 or 200 ms | 0, **2** | | **Never**, 1 s |
| Stalls for 300 ms every 5 s | 0 | 321 | 1 s |
| A link of 10 Mbit/s | 0 | | 2 s |
| Cut for 1.5 s of every 3 | **9** | 310 | 5 s |
| Killed at 0.25, or paused; and back after 5 s | **2**, 0 | 117, 326 | Once it is back |
| Stopped for 7 ms of 10, and another's syncs take 200 ms, or it is killed | 0, 0 | 143 | 4 and 1 s; 3 s |

No other machine was named. The worst stream of a row that failed had 2 to 5% late. Those weren't traced, and the host may be to blame. But the flapping row's lateness came every 3 s, as the link healed, so that is ours.

**A second try gave no verdict.** Five such clusters ran side by side on one virtual machine of 32 threads, with a thread for each node, and every fifth stream of the night, up to distance 51.
Four healthy nodes didn't hold at a scale of 0.35, and at 0.28 even the calm row had 68 of 80 streams over. Separate clusters stalled for half a second together, so they had some cause in common, which wasn't found. No row held.
The table needs one cluster at a time, and runs in which a single long window is under 1%. What these single runs do show:

| Fault | Streams delivered again after, ms | `longest_delivery_gap_ms` | `status` names it after |
|---|---|---|---|
| Killed; paused | 126; 375 | 197; 391 | |
| Cut for 1.5 s of every 3; stalls of 300 ms | 324; 324 | 364; 438 | 5 s; 1 s, and once a healthy one too |
| Killed, beside one that is stopped for 7 ms of 10 | 465 | 465 | 1 s |
| Syncs of 20 or 200 ms | | | 2 and 1 s |
| Stopped for 4, 7 or 9 ms of 10; a link of 10 Mbit/s | Up to 395 | In the common stall, up to 1,003 | Within 2 s |

Fifteen nodes in five racks held through the loss of nodes 4 to 6, and of 5 to 7, with 31 streams up to distance 27. The flapping link held once with those streams on four shared cores. Its lateness at higher loads wasn't traced.

## The cost of beats

Each beat named every stream, and each generator visited every stream 20 to 100 times a second. With 10,000 idle streams on five nodes that was a quarter of all CPU time.
The floor is one message for each peer and beat. A beat now has a checksum of its sender's claims, and the list only until the receiver echoes that. Streams are considered only while nobody sound claims them.
A checksum, unlike a version, needs no rule for restarts. Sending only the changes would save little, since lists change a few times a second at most. The gain wasn't measured on real nodes.

## A fourth machine, and a rack's return

On [25 machines](../measurements/many-machines.md) with a rack lost, four machines were shunned as *far behind* while their cells' units were a third busy. Their streams' lateness was 0.20 to 0.41, and their own 0.06 to 0.21.
The other three were then often later than that one had been. One of the four was shunned 0.6 s before the rack returned, and its cell had most of the lateness that had been put down to the return.
Shunning isn't always wrong there: one cell had 2 to 5% of its rounds late for six seconds, and none once it had emptied its machine. What tells the two apart is whether the trouble lasts.

The returned machines were fit after 3 s, but their peers had set them a probation of 8 s. That was shortened only while the giver's streams were late. So they took streams for a second, and then none for five.

| Change | Before | After | Where |
|---|---|---|---|
| Streams' lateness empties a machine of a busy cell from 0.6, falling to 0.2 as its share falls to half | Commits of 26 ms empty it within 3 s | It keeps over three fifths of its work for 3 s, and is empty by 7. At 60 ms it is empty within 1.5 s. | Toy generators |
| A busy machine shortens the probation too | No work 4 s after the return | Over 0.4 of a share | Toy generators |
| Not taken: only a machine's own stalls count | | A machine that stops for 7 ms of every 10 has no stall long enough to count | Reasoned |
| Not taken: a higher bound for its own stalls | | One that is slowed by 40% would use nearly all of its 3 s. So two of the four, at 0.20 and 0.21, are still near the bound. | Reasoned |

Seeds 0 to 9,999 of the simulator's `Stories` pass with both, at a6375cfc.

## The grey table at 80%

It has no verdict at 80% on quiet cores, only [at a fixed scale](../measurements/cost-of-fixes.md#jobs-beside-a-grey-machine). `bench/grey_table.py` ran once on a host whose load was about 75, with one core for each machine, and every fifth stream of the night up to distance 27.
Four machines held a scale of 0.22, so the rows ran at 0.18. **It was stopped after seven, which all failed by lag.** The host's part in that is unknown: one row was latest before its fault began.

| Fault | Streams over 50 ms | Gap of a move / of any delivery, ms | `status` named it after |
|---|---|---|---|
| Flaps | 2 | 408 / 478 | Not in 10 s, but a healthy one |
| CPU 10% | 9 | None / 205 | 1 s |
| Link of 10 Mbit/s | 5 | None / 330 | 2 s, and a healthy one too |
| Stalls | 3 | 300 / 364 | 1 s |
| Killed, and back | 19, most late after the return | 116 / 161 | |
| Paused, and back | 1 | 306 / 360 | |
| CPU 60% | 5 | None / 93 | Not in 10 s |

The flapping link had held earlier on the same cores, at 0.2.

## Not built

| Idea | Why not |
|---|---|
| Hedge a large window after 15 ms | A stall of the generator's machine stops the client that would hedge. Otherwise the second node answers after about 45 ms, by estimate. |
| Decode large windows on two nodes at once | It would cost 9% more decoding, and cover only the decoder's stalls. Delivery assumes that a batch cancels all other subscriptions, and drops their pieces. |
| Keep a second generator running for each stream | Changing writers takes three round trips, about as long as a stall. |

## The rules in full

They are in [the internals](../../docs/internals/jobs.md#the-rules-of-placement).
