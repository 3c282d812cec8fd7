# A late machine gives up only what its mates have room for

## The problem

`Crew::judge` had grown a rule for each run on [busy hosts](busy-hosts.md): a census of places to be shunned in, giving way, a second kind of share with four rates, and a freeze after an overload. Two runs showed what that cost.

| Run | What was seen | Cause |
|---|---|---|
| 25 virtual machines, at the whole load | Two of five were emptied in most cells. The other three had 0.7 to 1.8 idle cores, and 8 to 53% of their rounds late. | A machine that was *far behind* was emptied whatever the others had. |
| Five, overloaded | The machine with the busiest host kept its streams, and reached a lag of 10 s. | By reading, since no log was kept: after an overload nobody was shunned while any machine was far behind. So the hopeless machine itself renewed the freeze. |

**What placement can't do.** In the first run half of the hosts took 2 to 5 of their machine's 8 cores, and the emptied machines had only 1.4 to 2 idle. Two cells had one idle core on every machine. No split holds there.
And in a cell with a dead, a slowed and a crowded machine, every commit waits for one of the last two: 15 to 40% of its rounds were late for 15 s, wherever they were made.

## The design

A late machine publishes one number, its *plea*: how busy its mates' units should become for its sake. It keeps what doesn't fit. So one formula gives an empty machine in a light cell, a smaller share in a busy one, and no move in a full one.
The plea starts at the knee below which work is free, and rises while the machine stays late. The strongest pleas are met first, as long as a majority keeps its whole share. That order replaces the census.

Units' time may not be what the mates lack. So an overload leaves a ceiling on their work, in place of the freeze. The late machine keeps the excess, and no more.

| Five toy generators, one with half the room; seeds 0 to 5 | Before: work late; hand-overs | Now |
|---|---|---|
| The others have room for 1.1 shares | 21 to 22%; 41 to 50 | 22 to 28%; 42 to 59 |
| 1.24 | 22 to 23%; 75 to 93 | 2 to 28%; 87 to 118 |

These toys have no gauge of their units, so only the ceiling guards them. **They are a little worse on most seeds,** since a taker that is merely full may plead too. The rule against that was deleted: with a gauge, a plea in a full cell moves nothing.

## What failed

| Try | What happened |
|---|---|
| The strongest plea takes all the room, and the next what is left | Two crowded machines' pleas passed each other every few seconds, and the rest went back and forth: 53 hand-overs in 20 s, where there should be none. Like pleas now share it. |
| A machine empties itself as soon as the order says so | The one whose place it took hadn't heard, so two machines got everything. |
| After an overload, a least share that fades in two minutes | Each fading overloaded the mates again: 206 hand-overs in 300 s. |
| One level of 50% for every plea | A machine that was stopped for 40 ms of every 100 kept streams, each of which was sure to miss. |
| A plea that only rises | One hiccup every five seconds emptied a machine in the end. |
| Calling 40 ms an overload | No better, and twice the moves on one seed. |
| On paper: every machine holds its own peak lateness, and all compare those | After a stall that all share, a truly slow machine would keep its streams until the others' peaks had faded. |

## On real machines

The first version ran on 25 virtual machines, and on five, of which half lost 2 to 5 of their 8 cores to their hosts. Neither run held, and the hosts differ too much between runs to compare their lag. The generators' logs showed these.

| What was seen | Cure |
|---|---|
| A machine that was only full had stalls of 0.23 to 0.34, since its generator waited for cores. It passed for one that stalls outright, on and off, and three of five were emptied. | That bound rose from 0.2 to 0.3, where a machine that is slowed by 40% has 0.5. A plea no longer falls while its machine is late. |
| A machine that had been calm for 5 s was emptied when another's probation ended, and filled again 3 s later. | A share falls only while its machine is late. |
| Two of five returned machines were on crowded hosts. One got streams, and lost them within 4 s. | An empty machine pleads for its wake-ups alone. |
| **Not cured:** beside three machines that had lost half of their cores, the other two were filled to 50%, and a quarter to a third of their rounds were late. Their knee was nearer 35 to 40%. | Tried on paper: adding the generator's CPU time to the gauge. That includes streams without a clock, which fill every core. |

The cures are tested on toy generators, but their gain in lag hasn't been measured. The last row is taken up [below](#work-that-never-came-back).

## A probation that began too late

`a_returning_machine_soon_gets_streams` failed once relief was merged: a machine that was cut off for 2 s had no stream 12 s later. Its probation restarted for as long as its mean lateness said that it stalls, which was 3 s after its last stall.
It now restarts only at a real stall. The test is unchanged. The runs on 25 machines predate this. A later reading found it sound: a plea still can't end before the mean is calm.

## Work that never came back

One of [three nights](../measurements/twenty-five-machines.md#the-first-target) on noisy hosts had a p99 of 8.6 s, and no log of it was kept. The older toys couldn't show such a thing, since their delays didn't grow with their load.
`relief.test.cc` has one whose delays do. Its machines need 2.1 cores and 10.5 for each unit of load, hosts stop them for 20 ms on average, and a commit waits for a majority. The figures are fitted by eye to the runs above.

It reached 10 s, in two ways. Both begin with three noisy machines that are empty, and two that have all the work.

| Then | Cause | Cure |
|---|---|---|
| One of the two is slowed, or both pass their knee. | A plea could only rise. The noisy machines' old pleas came before that of a machine that was seconds behind, and the two were compared only with each other. | A plea's level falls while a busy mate with more work is later than the machine that pleads. It recovers over ten minutes. |
| One of the two dies, and the other inherits everything. | Work left a late machine 32 streams at a time, but came back five a second. | A machine whose streams are late evens out 32 at a time too. |

A survey ran seven sets of hosts, at loads of 12, 19 and 25%, through six phases: calm, one slowed, its recovery, one dead, two dead, and their return. These are five seeds that no choice was made on, so 630 phases.

| | Work over 50 ms late | Phases with a lag over 1 s | Hand-overs in a run |
|---|---|---|---|
| No relief at all | 14.0% | 9 | 437 |
| Before | 14.6% | 39 | 968 |
| Evening out at once, alone | 13.8% | 23 | 1,014 |
| A level that falls, alone | 11.6% | 10 | 1,130 |
| **Both** | 10.8% | 2 | 1,140 |

So over these hosts, relief had been no better than none. It gained much beside one or two noisy machines, and lost more beside three. The price of the cure is a sixth more moves, and ten times as many in one kind of phase.

### On five virtual machines

The hosts were quiet, so three machines were slowed by 40% from the third second. The fault below came at 15 s. Two clusters ran `night.toml` side by side and then swapped builds, so each row has both clusters. Every run is listed, and none holds.

| Then | Scale | p99 before, ms | With both cures |
|---|---|---|---|
| A fourth is slowed | 0.7 | 67; 72 | 66; 69 |
| A fourth is slowed | 1.15 | 242; 436 | 283; 125 |
| One of the other two loses power | 1 | **2,294, with refusals;** 313 | 446; 444 |

In the run of 2.3 s, one machine inherited all the work, and still had over half of it 12 s later. With the cures, the p99 of each second was 700 to 900 ms for two seconds, and mostly 80 to 140 after that.
On the second cluster the old build never fell behind, and its p99 was the lower. **That the night of 8.6 s had this cause is likely, and not shown.**

In the run of 283 ms, the level hardly fell for 2 s. A mate counted as busy by its own units, and those go idle when its generator falls behind: from 51 to 29%. It now counts by its part of the cell's work.
That came after these runs and the survey's single cures, and changes nothing in the toy.

### What failed

`experiments/relief-variants.patch` has these and the survey. They ran on other seeds than the table above, so compare only within a row.

| Try | What happened |
|---|---|
| A late machine gives its excess to any mate, as a relieved one does | After a return, streams circled among the survivors: up to 2,600 moves in 40 s. The receiver must end up with less than the giver. |
| The level falls for any late mate, busy or not | When each machine was late in turn, pleas changed places so often that one machine got 2.6 shares. |
| A plea drops to 50% once its machine no longer stalls | Half as many moves again, since hosts hover about that bound. |
| The ten minutes' ceiling of an overload, set as soon as a mate is later than the giver | About as good: 10.4% late against 10.6, and a tenth fewer moves. But by reading, one hiccup of a mate would leave streams on a slowed machine for ten minutes. |
| Always two heirs, even if one of them stalls | No change in the late work. |

### What is left

- **A single stall of 80 ms empties a machine of a light cell,** so even quiet hosts move many streams: 489 moves of 400 streams in 40 s, in the toy. Tests ask for that quickness, since a host's spell begins with one stall. The toy doesn't count what a move costs.
- **Three survivors are late without any fault of placement.** In a traced night their work was even within 8%, their units were 26 to 40% busy, and up to 6% of the rounds were late in two seconds. Each had 1.4 to 3 idle cores, but every commit needs all three.
