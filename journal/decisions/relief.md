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
