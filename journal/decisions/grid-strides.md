# Grids under version 2 of the rule

## Roofline

A d=51 round has 10.5 times the work of a d=15 round at 0.3% noise, so flat time needs that speed-up from one window. The test machines have 32 virtual cores
that appear to be two threads of each physical one: slices of equal size in one window were busy for 510 to 880 µs, by their place. With a sibling busy a unit is about 1.5 times slower, so 30 units are
worth about 20 cores, and a grid must be over 50% efficient. A window takes 53 strides, and an empty stride takes up to 2 µs, so exchanges alone are a sixth of the 630 µs that flat time allows.

A trace of `1x1x20` at d=51, 0.3% and `correlated`, on a quiet machine with AVX2, before the halo was cut. Times are µs, medians of 100 windows.

| Step | Ends at | Takes | Its share of one unit's window, over 20 |
|---|---|---|---|
| The pool writes 20 orders | 65 | 65 | 0 |
| Unpack, and pair the first part | 155 | 90 | |
| 21 strides | 415 | 260 | |
| Peel, swap edges, weigh and pair the second part | 574 | 159 | |
| 32 strides | 864 | 290 | |
| Peel, list, check and pack | 975 | 111 | |
| The pool takes 20 answers | 1,016 | 41 | 0 |
| **All** | | **1,016** | **285** |

The mean unit is busy for 607 µs. Shared cores explain about 430 of that, and halos, news and each stride's fixed cost the rest. It waits for 300 more, since the busiest slice sets each stride's time.
No one step holds the gap.

**Result.** The time was not flat at first, and [still isn't](../../docs/performance.md#time-per-round-against-distance). A d=51 window took 0.6 to 0.85 of version 1's time a round, but d=15 on one core
gained more, so the ratio under `correlated` was 1.6 to 2.5. At 0.3% it stayed within 1.12 up to d=33. More units don't help on this machine: 30 slices were no quicker than 20. The prototype reached 0.95 to 1.46, on
a Zen 5 with AVX-512 and with a hop of 0.3 µs through lines of its own; we had no quiet run on that processor. With many windows in flight on three units, chains of three took 1.3 to 1.8 times as long as
one unit for each window, polling included. [Less work at each cut](#less-work-at-each-cut) came next.

## The chain

Version 2 changed what a slice must agree on. Clusters wait by their number of defects, so parity is not enough. Sleepers wake with a mate, which may lie across the cut. And pairing looks four edges away.

- **Every awake vertex of a cut is an owner, in both slices.** It wakes as a cluster of its own, and the edges that reach it are ordinary fills. So no slice takes a step back when both
  claim it, and no name has to be agreed. The first chain sent a rank with every merge. Version 2 merges in edge order, which runs from slice to slice, so a letter's side is its rank.
- **The woken sleeper's shorter reach** costs one flag: whether either slice claimed the vertex. Reaches are set after the exchange.
- **Only one claim needs care:** the later slice's, on a sleeper whose mate the earlier slice claims in the same stride. Whether their edge is a branch depends on where that claim leads.
- **The tree compares stride numbers, not counts.** Both ends of a cut see its letters in order, so "the last stride with news" proves that nothing is in flight. A subtree is a run of slices, so a report is 12 bytes.
- **A stuck cluster needs no special path.** A slice that has grown by the heaviest weight with nothing to fill reports as quiet, with a flag.
- **Peeling is the kernel's own.** A neighbour's news becomes branches without edges, and each even owner gets a leaf that makes it odd.

The slices call the kernel's steps and edit its lists between them, in plain code that is compiled once. They gave the reference's edges on their first run in the simulator.

| Change | Effect |
|---|---|
| `std::copy` for `std::ranges::copy` in the store of orders | The last of 30 boxes starts at 94 µs, not 185. g++ 12 had compiled it to a loop over bytes. |
| A letter between the two pairings, for a halo of 3 rounds and not 5 | 16% fewer rounds to unpack, weigh and pair on 24 slices. In the prototype it gained 3 to 7%. We didn't time it apart. |
| Contract the links to those between named clusters before writing news | The writer's CPU fell by 15%, which is 1% of a unit's. Not kept: it needs a second union-find. |

**Wrong guess:** that handing out orders was slow because of cache lines that units still held. We nearly built one shared order for that, and then read the assembly. A shared order would now save about 35 µs of 1,000.

The prototype tried these at d=51 on 24 units. Each is the change in a median window's time, in %, at 0.1, 0.3 and 0.5% noise.

| Change | `plain` | `correlated` | Here |
|---|---|---|---|
| Both parts in turn on one chain, not a chain each | +34, +27, +28 | | `2x1xT` has a chain each |
| A thin slice of each part on each unit | +47, +46, +46 | | No |
| Even cuts, not cuts that follow the units' busy times | +5, +6, +5 | +3, +5, +6 | They follow |
| The forest built in its stride, not while waiting | +4, +5, +1 | +3, +5, +4 | In its stride |
| Relayed news always waits for the other side's | +1, +3, 0 | −1, +1, +2 | It waits, so a stride has one letter each way |
| A hop of 1 µs; of 2 µs; not 0.3 | +17, +10, +9; +49, +32, +27 | +31, +19, +17; +87, +56, +47 | A hop through the pool's rings is the largest loss left |
| Longer late strides, a change to the rule | −2 | 0 | No |

Cuts by the defects in each round leave the critical path as it is, and several strides between exchanges could save 5%, both by counting. Boxes that cut space with an exchange in each stride were not built.

## Less work at each cut

A trace of 24 slices at d=51 and 0.3% on a busy Zen 5 had half of each unit's busy time in the kernel's steps. The rest was ours. Each stride went over its fills six times: to list them, three times for the news, to merge, and to note
the borders. A relay did the news again for all of them, at each hop, so the peeling's exchange alone took 67 µs from the first slice to the last.

Clusters need no order, and Kruskal's forest of all edges lies within the earlier slice's news and the forest of our own. So one pass now joins a slice's fills and writes the news, a relay copies only the sets that a letter touches,
and the forest is built again only in clusters where the news closes a cycle.

| Change | Effect, in µs a window at d=51 and 0.3% |
|---|---|
| One pass, and small relays | News, relays, merges and the peeling's news: 110 to 68 for each of 24 units. A median window: 1,131 to 889. Both on a busy host. |
| The rounds are stored once, and read in place | The last of 24 boxes starts at 33, not 59. The second figure's host was busier. |
| A bitmap, not a sort, toggles the junction's defects | Its slice ended 30 after the others, and now with them. |
| Cuts follow the units' speeds | 436 to 401 on 16 units, 453 to 421 on 24, and 476 on 30 either way. Alternating every 8 windows, on a quiet host. |

The speed is that of a box's first step, which is the same work for each round and has no waits. One of the 16 units was 1.5 times slower than the rest for a whole run, which is what moving cuts cure.

**A wrong answer that the benchmark found.** A sleeper that a letter wakes fills the edge to its mate, and we put that fill after the slice's own, since none of them touches it. But the earlier slice's news can put it on one
cycle with them. About one d=25 window in 16,000 then had other edges than one unit's, which still cancelled the syndrome. The simulator's small random windows, over 40,000 of them, never met it. A test now compares dense windows
on 40 slices with the kernel, and without the cure fails at the 56th.

What is left, on 16 units of the quiet host, with the trace's own cost of about 15 µs:

| Step | Takes | The mean unit works |
|---|---|---|
| The pool cuts, stores and queues | 29 | |
| Unpack, and pair twice | 67 | 57 |
| 60 strides | 218 | 140 |
| Peel and swap edges, twice | 40 | 17 |
| List, check and pack | 32 | 18 |
| The pool joins the answers | 15 | |
| **All** | **401** | **247** |

Flat time allows 210, and sixteen units that each decode whole windows take 141 for one. With 24 or 30 units the mean unit is as busy as with 16, probably since the 32 threads share 16 cores. So even a chain with no waits and no pool
would miss here. Hops are no longer the largest loss: a stride's letters take a unit about 0.7 µs. Boxes that cut space should draw level at 24 whole cores and win from 40, which no machine of ours has, so they are still not built.

## A second trace, and four changes

`experiments/chain-trace` has the tools. The machine is a quiet virtual Zen 3 with AVX2. Its 32 threads behave like 16 cores: a loop of multiplications runs 1.3 to 1.55 times slower on all of them than on one, and already 1.2 to 1.35 times on 16, since
the host pairs them at random. A cache line takes 33 ns to the core's other thread, 55 to a near core and 215 to a far one. Flat time allows about 275, 465 and 770 µs at 0.1, 0.3 and 0.5%, and all 30 units decoding whole windows take 125, 350 and 745.
So at 0.5% a chain with no cost of its own would just be flat on this machine.

Before the changes, on 16 units, in µs. The trace itself adds about 20.

| | 0.1% | 0.3% | 0.5% |
|---|---|---|---|
| The pool, before the first box and after the last | 52 | 95 | 100 |
| The mean unit: unpacking, weighing and pairing | 67 | 142 | 224 |
| The kernel's steps of growth | 56 | 149 | 364 |
| Waking and merging at the cuts, with the slice's own merges | 24 | 59 | 130 |
| Writing, sending and taking letters, and the tree | 50 | 69 | 89 |
| Peeling, listing, checking and answering | 43 | 81 | 135 |
| Waiting | 74 | 153 | 409 |
| **A window** | **384** | **773** | **1,503** |

On 30 units the mean unit was busy for 230, 440 and 879, against 240, 499 and 943: thinner slices only share cores more. Pinning units, in either order, changed nothing.

Each change adds to those above it. The figures are a median window on 20 units, in three runs in turn. The host moves one run by up to 10%, so only the sum, 10 to 12%, is beyond doubt.

| Change | 0.1% | 0.3% | 0.5% |
|---|---|---|---|
| None | 417, 411, 388 | 793, 777, 686 | 1,455, 1,557, 1,432 |
| A slice that a cluster spans sends its own news at once, and a short sequel later | 432, 418, 371 | 777, 764, 784 | 1,458, 1,537, 1,382 |
| It weighs and pairs one round past a cut, not three; sifts with vectors; has 16-bit labels; and peels without a leaf for each even owner | 530, 398, 382 | 744, 730, 742 | 1,395, 1,414, 1,277 |
| One order for all boxes, and warm memory for the joined edges | 411, 416, 333 | 698, 769, 666 | 1,380, 1,293, 1,294 |
| Woken rows are weighed while the letters travel, and the tree works only on a change | 375, 370, 352 | 698, 715, 661 | 1,382, 1,331, 1,249 |

**Wrong guess:** we expected 250 µs from the sequels at 0.5%, where 180 of the 245 hops are relays. They gained 20 at most. The waits there are for the slices that hold the large cluster, and not for its news.

What lost:

| Idea | Result |
|---|---|
| Growth without edge order | On one core it takes 1.02 of the time ([kernel-2.md](kernel-2.md#the-third-round)). In a slice, sorting and repairing the forest are 1.4% of the busy time by a profile, which is all that it could save. The last pass would need a second union-find and keyed letters, so we didn't build that. |
| Reading a neighbour's cells and labels in shared memory | A model that moves the same cache lines (`shared_cells.cc`) takes 900 ns a stride between far cores, and letters 335. Between near ones it is 280 against 90, and on a Xeon 1,295 against 342. Reaches, claims and merges each need their own hand-over, where a letter needs one. |
| Fetching a ring's first line with the others; polling its next lines too; owning them in advance | 380, 358, 348; 357, 357, 348; and 354, 372, 356 at 0.1%. No gain at 0.5%. All within the noise, so not kept. |
| On 15 units, a slow unit hops to a vacant thread, in search of a whole core | 346, 346, 350 against 336, 332, 332 at 0.1%, and 703, 715, 650 against 650, 694, 665 at 0.3%. Not kept. |

**Result.** The time is still not flat. These are five runs in turn with `843e18f`, without the trace, in µs a round.

| | 0.1% | 0.3% | 0.5% |
|---|---|---|---|
| One d=51 window, before | 1.29, 1.08, 1.29, 1.20, 1.29 | 3.44, 2.40, 2.22, 2.40, 2.38 | 4.44, 4.59, 4.52, 4.59, 4.58 |
| Now | 0.98, 1.25, 1.15, 1.12, 1.11 | 1.94, 2.30, 2.14, 2.25, 2.24 | 3.64, 3.87, 3.89, 3.84, 4.70 |
| Medians from here on. One d=15 window | 0.92 → 0.94 | 1.66 → 1.55 | 2.51 → 2.56 |
| The ratio | 1.34 → 1.19 | 1.44 → 1.42 | 1.80 → 1.51 |
| Many in flight at d=51 | 0.44 → 0.35 | 1.22 → 1.02 | 2.40 → 2.40 |
| Many in flight at d=15 | 0.64 → 0.90 | 0.96 → 1.54 | 1.55 → 2.49 |

The last row flatters the curve with many in flight. The lone unit used to beat one core there, presumably with both its threads, and now equals it. The likely cause is that a stream now reads little ahead in its first two seconds, which we didn't confirm.
Against the old row, the time is 0.54, 1.06 and 1.55 of d=15's.

That was the cause. A lone stream now reads ahead from its start, and in three runs in turn d=15 took 0.64, 1.23 and 1.79 with many in flight, where `843e18f` took 0.67, 1.10 and 1.84.
But d=51 went back too, to 0.49, 1.20 and 2.48. So its gain in the table was probably the same limit's, which kept thirty bulk threads off cores that were already full. We left that: it lasted only for a stream's first two seconds.
One window's ratio was 1.22, 1.26 and 1.54 in those runs. The chain hadn't changed, so the difference from the table is noise.

Boxes that cut space are still not built. They would help with the waits at 0.5%, but only on more whole cores than we have.

## Settle-alone

Under version 1 units swapped defects, and regrew only the pieces that changed. Under version 2 a cluster's growth also depends on the sleepers and the guiding edges wherever it goes, and pairing can't be repeated on a subset of defects.

| Option | Why not, or why |
|---|---|
| Swap raw defects and guides by whole tiles | A piece on the border would bring in most of the next box. On paper. |
| A scalar engine that weighs edges on demand | A third copy of the rule, and about 50 times the kernel's time. On paper. |
| **Swap the outcome of pairing, and the guides at a piece's edges, as facts** | Chosen. Facts are true and only increase, so the old proof holds, and the kernel does all growth. |

Each unit now grows all that it knows each time, which is simple and slow: at d=51 on `2x2x2`, cut along the seam, a window takes about eight times as long as on one unit, on a busy machine. Use it for what must span machines.

**A wrong answer that the simulator found,** in its 38th window. We had argued that two pieces that share no filled edge can't affect each other. But a sleeper loses reach when it wakes, so one piece can stop another from
reaching it. A unit that didn't know the first piece filled an edge that the rule doesn't. A piece now includes those that would have reached one of its sleepers. After that, 25,500 random windows agreed under all three rules.

At d=51 and 0.1% on `2x2x5`, cut along the seam, on a busy machine, medians of 8 windows:

| | Rounds in a window | Exchanges | Messages to neighbours | On the tree |
|---|---|---|---|---|
| Version 1, `plain`: one pass | 256 | 35 | 568 | 248 |
| Version 1, `correlated`: two passes | 256 | 59 | 1,269 | 635 |
| Version 2, `plain`: two half-passes | 360 | 19 | 861 | 494 |
| Version 2, `correlated`: two half-passes | 360 | 24 | 1,064 | 619 |

So a half-pass needs fewer messages than a pass did, but the two together need more. Running both parts at once under `plain` would halve them.

The same grid on two pools of ten units, joined by TCP on one machine, gave the reference's edges for seven default windows under `correlated`. The median window took 813 messages to neighbours and 477 on the tree.

## Five runs before one-pass merging and moving cuts

Zen 3, `correlated`, 2,048 windows at d=15 and 192 at d=51. A single run since then gave 1.50, 1.60 and 1.93 for one window, and 1.05, 0.73 and 1.05 with many in flight. We don't know why the pipelined figure at 0.1% doubled, or whether it would again.

| At d=51: the median run, and the worst | 0.1% | 0.3% | 0.5% |
|---|---|---|---|
| One window's time over that at d=15 | 1.59, 1.69 | 2.13, 2.73 | 2.46, 2.69 |
| The same under `plain` | 1.55, 1.79 | 1.58, 1.83 | 2.06, 3.62 |
| With many in flight, over one window's at d=15 | 0.46, 0.56 | 0.84, 0.98 | 1.02, 1.11 |
| The same under `plain` | 0.48, 0.56 | 0.81, 0.86 | 0.97, 1.05 |
| One window's time over version 1's quickest grid, which runs `plain` | 0.80, 0.87 | 0.85, 1.08 | 0.81, 0.98 |
| The same under `plain` | 0.69, 0.78 | 0.56, 0.62 | 0.60, 1.29 |
| One window's p99, µs a round | 2.35, 2.54 | 8.28, 18.6 | 10.3, 16.6 |
| Exchanges for a window | 74, 75 | 116, 117 | 233, 237 |
