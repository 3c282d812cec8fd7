# The chain: lock step on the vector kernel

**Roofline.** At d=51 and 0.5% a window is 12M cycles of work under `plain`. Its longest chain of dependent steps, on the best number of time
slices, is 182 µs (simulated). That bounds its time per round at 0.81 of d=15's on one core. This chain reached 1.6 to 2.1.

This is the first chain, under version 1 of the rules. [grid-strides.md](grid-strides.md) has what version 2 changed, and the roofline.

Figures are from a virtual machine with 32 hardware threads of an AMD Zen 5, on two modules with a 10% seam. Others used it between
runs, and one figure moves by about 10% from run to run.

## The problem

A seam's largest cluster holds up to a tenth of a window's work, and spans most of its rounds ([flat-time.md](../measurements/flat-time.md)). Flat
time needs a speed-up of 5 to 12 at d=51. Any protocol with a few exchanges has one unit grow that cluster, more than once. Only
growing it in several units at the same time can do, and that means an exchange in every tick.

We had dismissed this on paper at "400 exchanges and 150 barriers, about 1 ms". Both numbers came from our scalar lock step, in which
labels flood hop by hop and the tree ends each phase. Neither is needed if the units form a line.

| Option | Why not, or why |
|---|---|
| Hand over the kernel's state at some tick, and finish the seam on one unit | On paper, the late ticks are a fifth of the work or more, which caps the gain at 5. |
| Guess the neighbours' clusters, and repeat until the guesses hold | A large cluster's parity flips in most ticks, so each repeat fixes about one tick. On paper. |
| Change the rule: coarser ticks, or parity that travels at a finite speed | Coarser weights cost 27% more errors in the design study, and every stored result would change. |
| Lock step on boxes in three dimensions | Connectivity then needs iteration in each tick. |
| Every unit reads every other's events | One hop a tick, but units may talk only to their neighbours. |
| **Time slices in a line** | Chosen. On a line, one message each way on each link settles a tick exactly. |

## What made it simple

- **Cut at vertices, not edges.** Both slices have the shared round, and each edge has one owner. So no reach ever crosses a cut:
  each side computes it from the cluster's activity, which both know.
- **Wait only where a cluster spans a slice.** Otherwise the two cuts can't affect each other within a tick. At d=51 about a tenth
  of the slice-ticks are spanned at 0.1% noise, and a fifth at 0.5%.
- **Send a spanning forest, with ranks.** Edge order runs from slice to slice, so a merge's rank and the side that it came from place
  it in the rule's order. Each slice then knows which of its edges close a cycle. We first planned to find the forest at the end, but
  that is two sweeps of large messages.
- **A vertex that both sides reach in one tick** looked like it needed a second exchange. It doesn't: the earlier slice tells of its
  edge as an ordinary one. If it was in fact the entering edge, the vertex is a leaf for the neighbour, and the rank can't matter.
- **Peeling is the kernel's own loop**, with a stub edge on each shared vertex that stands for the neighbour.

The slices use the kernel's steps as they are. They gave the reference's edges in the simulator on their first run.

## Where the time went

A trace of every unit, at d=51 and 0.1% on `2x1x15`. Times are µs from the window's start, medians of 94 windows, for the last unit.

| | First version | Tree ends growth; a ring's first line is written last |
|---|---|---|
| Has its order | 92 | 39 |
| Has found its pairs and couples | 106 | 54 |
| Growth has ended | 269 | 161 |
| Peeled | 273 | 170 |
| Has checked, packed and sent its rounds | 313 | 193 |
| The pool delivers | 335 | 208 |

**Wrong guess:** that waiting in ticks would dominate. Handing out 30 orders and taking 30 answers took 40% of the first version's
time. A cache line takes 180 ns between near cores of this machine and 400 ns between far ones, and a reader that polled each line of
a frame took it away from the writer in mid-write.

| Change | Effect |
|---|---|
| The frame and its flag share a cache line, and an awake reader isn't rung | About six misses a hop became one. Counted, not timed: it came before the first measurement. |
| The first line of a frame is written last, and the others are prefetched | An order went from 3 to 1.2 µs. |
| The tree counts news by link, instead of a wave of "all quiet" along the chain | The wave took about 11 µs, and a barrier after it 4. |
| Lines for the next order are fetched while the pool waits | Last order at 30 µs instead of 39. |
| No fence after reading; the reply is prefetched while sending | 0.88 to 0.99 µs a round against 0.97 to 1.08 at d=51, but 0.84 to 0.94 against 0.78 to 0.91 at d=27. Within the noise. |

An empty tick now takes 0.75 µs. At 0.5% the units still spend over half their time polling, since the busiest slice of a tick
has about twice the mean work. The planner's fit has the slices doing 1.3 times one unit's work. And the virtual cores share physical
ones: 30 units that each decode whole windows, without a word between them, run 1.4 to 2.4 times slower each than one alone. By those
figures a chain of 24 that never waited would be about flat, and no better.

**Neighbours on near cores.** A cache line takes about 40 ns between cores that share an L3 cache, and 180 ns otherwise, so placing
neighbouring slices together should pay. The guest is told that all its cores share one cache, so we timed every pair. They fell into
8 to 10 groups, which changed within seconds as the host moved them. We didn't build it. On bare metal it is the first thing to try.

Not built: promises of silence for several ticks ahead. News can cross one slice in each tick, so between two active clusters the rate
stays one hop a tick, and only the last cluster's ticks would gain.

## Faults that it brought

- **A stopped unit could stall a forced grid for ever.** The other boxes kept their units' room, so the repeat was never placed. The
  fault was older, but a waiting chain kept ticking, which swelled the stream's cost until one order filled a unit. A fault test hung
  once in about 30 runs. A stalled grid is now cancelled, and a waiting chain comes to rest.
- **Resting could deadlock.** A spanned slice waits for a neighbour before it speaks, and a resting neighbour waits to be spoken to.
  The simulator found it at once. After tick 128 a spanned slice nudges its neighbours.
- **A window too large for one kernel could succeed in slices**, so its failure would have depended on the grid. Found by reading.
  Such windows now go to one unit.
