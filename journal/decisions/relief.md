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

The cures are tested on toy generators, but their gain in lag hasn't been measured.

## A probation that began too late

`a_returning_machine_soon_gets_streams` failed once relief was merged: a machine that was cut off for 2 s had no stream 12 s later. Its probation restarted for as long as its mean lateness said that it stalls, which was 3 s after its last stall.
It now restarts only at a real stall. The test is unchanged. The runs on separate machines predate this, and nobody else has checked it.
