# Taking the pool off a window's path

**Problem.** One d=51 window's time per round was 1.2 to 1.6 times d=15's. A prototype on threads, with no pool, took 19, 15 and 9% less at 0.1, 0.3 and 0.5% noise, with the same edges.

**Roofline.** On 16 physical cores, slices with no halos or letters would take 0.53, 0.62 and 0.70 of d=15's time. The prototype reached 1.08, 1.21 and 1.49.

| Design | Verdict |
|---|---|
| A board of mailboxes for each attempt, as the prototype had | Settle-alone has no bound on its messages in flight, so it would need the rings too. Each queued grid would hold megabytes of cold memory. On paper. |
| **Keep a ring for each pair of units, read it in place, and add slots for the answers** | Chosen. There is one path for both protocols, and a dead unit is handled as before. The slots were [later removed](#the-slots-are-gone-again). |

## What each change gained

A d=51 window's median, in µs a round, on a quiet virtual Zen 3 whose 32 threads behave like 16 cores. Three runs in turn, on 19, 23 and 24 units. Each row adds to those above it.

| | 0.1% | 0.3% | 0.5% |
|---|---|---|---|
| 0.4.0 | 1.09, 1.12, 1.11 | 2.12, 2.16, 2.10 | 3.86, 3.91, 3.87 |
| The kernel's fifth round | 1.10, 1.20, 1.05 | 2.24, 2.11, 2.12 | 4.05, 3.99, 3.83 |
| A letter is copied once, not four times | 1.17, 1.19, 1.04 | 2.11, 2.18, 2.01 | 3.95, 3.79, 3.58 |
| Boxes answer into slots, and only the last wakes the pool | 1.11, 1.11, 1.06 | 2.14, 2.13, 2.08 | 4.04, 3.94, 3.77 |
| The rounds go to warm memory, and boxes fetch theirs at once | 1.11, 1.11, 1.12 | 2.09, 2.14, 2.09 | 3.87, 3.79, 3.82 |
| [Chains give way](stalled-chains.md) | 1.12, 1.06, 1.08 | 2.16, 2.01, 2.10 | 4.00, 3.90, 3.82 |
| That on 30 units | 1.13, 1.06, 1.07 | 2.13, 2.01, 1.88 | 3.99, 3.84, 3.57 |

**No row's gain is beyond the noise.** These builds lacked the prefetch of a letter's reply, which 0.4.0 had and which is back.

**Wrong guess:** that the pool took 45 µs of a window, as in older traces. Its last turn, which reads the last answers and joins them, took 6 to 14 µs in 0.4.0.
And the prototype copied each window's rounds before it started its clock, reused its output's memory, and had 30 units. The product must copy the rounds to shared memory within its time.

## Where the time goes now

30 slices at 0.1%, in µs from the window's last round. Each mark is the first slice's and the last one's, in the median window.

| Queued | Unpacked | Paired | A is grown | B is paired | B is grown | Peeled | Checked and packed | Answered | Delivered |
|---|---|---|---|---|---|---|---|---|---|
| 22 | 35 to 49 | 57 to 67 | 150 to 152 | 182 to 194 | 286 to 290 | 290 to 296 | 291 to 327 | 300 to 333 | 342 |

So the pool has 31 µs, of which 22 come before the first box. Its stores to lines that units held are now fetched together, and so are the junction's edges, which we suspect of making one slice the last to finish.
The 54 strides take 180 µs, and only more whole cores shorten those.

These lost, on 30 slices, in six runs each on a host that moved one run by 10%. Their medians are over the unchanged one's, which was 1.22 µs a round at 0.1%.

| Change | Time |
|---|---|
| The pool's thread pauses between looks, and makes no system call | 1.11 |
| Boxes pause two or three times as long between polls; no longer in a long wait | 1.06; 0.98 |
| A letter's first line is fetched for writing with the others | 1.07 |
| The writer owns the next letter's lines in advance, and the reader fetches only the first | 1.01 |
| Even cuts, not cuts by the units' speeds | 1.02 |
| 19 slices; 24 | 0.99; 0.96. So the planner now takes 23. |

## Result

**The time is still not flat, and hardly better.** `bench distance --windows 200` on that Zen 3, in five runs in turn, with all of the above. Each cell is the median run in µs a round, with the worst in brackets.

| | 0.1% | 0.3% | 0.5% |
|---|---|---|---|
| d=15: 0.4.0 | 0.91 (1.31) | 1.52 (2.23) | 2.52 (3.63) |
| Now | 1.22 (1.41) | 1.53 (2.23) | 2.49 (2.79) |
| d=39: 0.4.0 | 1.14 (1.20) | 1.85 (1.97) | |
| Now | 1.16 (1.25) | 1.83 (2.07) | |
| d=51: 0.4.0 | 1.18 (1.26) | 2.39 (2.58) | 3.92 (4.74) |
| Now | 1.17 (1.24) | 2.12 (2.33) | 3.86 (4.34) |
| Now, over 0.4.0's | 0.99 | 0.89 | 0.98 |
| Now, over the quicker d=15 | 1.29 | 1.40 | 1.55 |

The two programs' ranges overlap in every column. In the first table, 0.4.0 took 2.12 at 0.3% too, so don't count on the 0.89.

At 0.1%, d=15 takes either about 0.88 or about 1.3. The slow kind came in three runs of five now, and in one of five before. We suspect that the host puts the unit and the pool on one physical core.
**It is no regression:** in 36 more runs of each, in turn, 6 of 0.4.0's took over 1.1, and 7 of ours. Both medians were 0.89.

Beside five busy loops, d=51 at 0.1% took 1.12 to 1.28, with a p99 of 1.5 to 2.2, where one unit takes 5.0.

On three nodes of ten units, `hardware-clock` had a p99 lag of 18, 11, 14, 21 and 13 ms in runs of 5 s, against 0.4.0's 17, 25 and 17.
One run of `wide-night` for 12 s didn't hold: 46 of its 120 streams had over 1% of their rounds late, counting their first and last windows. We didn't run 0.4.0 beside it.

## The slots are gone again

We read the prototype beside the product. It runs the same slices and the same tree, and differs in these ways. The times are the product's, at 0.1% and at 0.5%, from marks in single runs of 200 windows.

| The prototype | The product | µs |
|---|---|---|
| Its threads read the rounds where they lie, and it warms them before its clock starts. | Plans the window, and copies and splits the rounds for other processes. | 19 to 21; 42 |
| Each thread reads one plain order. | Each unit takes a box from a queue, and unpacks the order. | 5 to 6; 6 |
| It measures nothing. | Each unit asks the system for its CPU time, for the users' shares, and packs an answer. | 4; 5 |
| It appends the pieces to memory that it keeps. | Reads the answers, joins them in new memory, and delivers them in order. | 8; 11 |
| Its root sets one word that all slices poll. | Passes the verdict down the tree. | Not timed |

That is about 38 and 64 µs, of a gap of about 55 and 45. So the prototype's gain came from having no processes, no shares and no copy, and not from where the answers go.

The slots saved nothing that we could measure. The pool had the last answer 2 µs after it was written without them, and 1 to 4 with them. The order was stored after 19 µs without warm memory, and 18 to 21 with it.
Whole runs in turn, on a host that was taking cores, gave these medians in µs a round, and their ranges:

| | 0.1%, nine runs | 0.5%, five runs |
|---|---|---|
| With slots and warm memory | 1.27 (1.13 to 2.79) | 4.06 (3.88 to 4.42) |
| No slots | 1.24 (1.10 to 1.41) | |
| No warm memory | 1.22 (1.08 to 1.94) | |
| Neither | 1.31 (1.17 to 1.63) | 4.36 (3.89 to 4.40) |
| The rounds are warmed before the clock starts | 1.22 (1.13 to 1.61) | 4.33 (3.84 to 4.85) |
| A flat tree | 1.26 (1.12 to 1.50) | |
| The units don't ask for their CPU time at the end | 1.37 (1.11 to 1.92) | |
| 15 slices | 1.29 (1.20 to 1.81) | 4.92 (3.90 to 5.12) |
| 30 slices | 1.45 (1.15 to 1.97) | 4.47 (3.82 to 4.72) |

Those runs can't resolve less than a tenth, and the first table's quiet ones showed no gain either. So the slots and the warming were deleted, which is 240 lines. `experiments/answer-slots.patch` has them.

Two quiet runs after that took 1.13 and 1.17, 2.28 and 2.29, and 4.08 and 4.10 µs a round, or about 1.29, 1.49 and 1.63 times d=15's. The last two are 6% above [the result](#result), though within its range.
They weren't in turn with a build that has the slots, so we ran those on the quiet Zen 3, in shuffled turns. Each cell is the median run's median d=51 window, in µs a round, with the range of the runs.

| | 0.1%, 7 runs | 0.3%, 7 runs | 0.5%, 7 runs | Later: 0.1%, 15 runs | 0.3%, 5 runs |
|---|---|---|---|---|---|
| 0.4.0 | 1.08 (0.99 to 1.27) | 2.10 (1.91 to 2.26) | 4.00 (3.34 to 4.14) | 1.17 (1.10 to 1.30) | 2.22 (2.06 to 2.28) |
| Neither | 1.13 (1.01 to 1.75) | 2.16 (1.99 to 2.26) | 3.75 (3.42 to 4.05) | 1.18 (1.07 to 1.34) | 2.22 (2.14 to 2.31) |
| With slots and warm memory | 1.08 (0.98 to 1.11) | 2.11 (1.99 to 2.23) | 3.91 (3.32 to 4.37) | 1.13 (1.07 to 1.28) | |
| Warm memory alone | | | | 1.15 (1.09 to 1.24) | 2.21 (2.16 to 2.27) |
| Neither, on 19 slices | | | | 1.18 (1.07 to 1.30) | |

**Wrong guess:** that the slots were worth 6% at high noise. There they gain nothing. At 0.1% the 15 turns give 0.97 of the time with both, and 0.98 with warm memory alone, with standard errors of 0.02 and 0.01.
So the gain is probably real, about 10 µs a window, and mostly the warming's, which is 50 lines. Both stay out: no target is within 3%, and a client's lag is milliseconds.

**Wrong guess:** that the junction makes one slice the last to finish. The median slice takes 30 µs to list, check and pack its edges, and the last is seldom the junction's.

## Not built: slices that start as their rounds come

The prototype took 29, 66 and 126 µs off the time from a window's last round so, with a round arriving in each microsecond. A node gets rounds in batches, which at that clock hold a window or more.
At a slower clock, 24 units would poll for as long as the window lasts, to take a tenth of a millisecond off a lag of 1.8 ms or more. [Legs](legs.md) already start the long windows early.
`bench distance --json` gives the time from the last round as `from_last_round_p50_us`.
