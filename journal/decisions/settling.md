# Settling a window across units

**Roofline.** An exchange costs about a microsecond inside a machine, and a millisecond between the test machines. So across machines the floor is the
number of exchanges, and inside one it is the work of growing the largest cluster once ([flat-time.md](../measurements/flat-time.md#the-clusters)).

**Decision.** For grids that cut space or span machines, settle-alone, in a symmetric form with halos and no hosts. Lock step stays as
the baseline. The planner's own grids run [a third protocol](chain.md), which is faster than both. All use one settle tree. All figures are at d=51 with two modules and a 10% seam, on 255-round windows.

[grid-strides.md](grid-strides.md#settle-alone) has what version 2 of the rules changed. Lock step is now in `experiments/lock-step`.

## What had to be solved

The design study's protocol gives each cut edge a host, which regrows the clusters there and tells every unit that they
touch. Its simulation let a host see all clusters, and didn't charge for restarts. A real one needs routing past
neighbours, withdrawals, and a way to take in a cluster in mid-growth, which the vector kernel can't do.

We dropped the hosts. Each unit keeps the rule's result for the defects that it knows, and sends a neighbour the defects of
any piece that meets both boxes or has a defect that they already share. When nothing is left to send, the shared defects
are whole pieces at both ends, so the pieces are equal, and no two can touch, because the kernel would have joined them in
the box where they meet. The kernel is the only checker of agreement. Messages hold defects and never regions, nothing is
withdrawn, and order doesn't matter. The price is that every unit that a cluster enters regrows all of it.

Three details keep it exact:

- A piece is joined by *filled* edges, not forest edges. Two clusters that both reach the boundary can touch without
  merging, and a vertex that both reach in one tick can change either's forest.
- Sharing is inherited through defects, not only through borders. Otherwise a neighbour's differing piece that doesn't meet
  the border is never heard of. This is the study's "adjacent hosts are not enough".
- Under `correlated`, a piece travels with the lowered edges at its vertices. Two runs can first differ only at such an edge.

## The tree

Totals of messages sent and received need two waves, since reports from different times can cancel. Counting by hop needs
one: the first hop's messages were all sent before any report, and each balanced hop vouches for the next. The same counts
give the number of exchanges.

## The message storm

Real unit processes, 0.1% bulk noise, `--grid 12x6x4 --even_cuts`, so one cut lies on the seam. The 288 units shared 32
busy cores, which lengthens both protocols' chains. Medians of 5 and 20 windows.

| | exchanges | messages to neighbours | on the tree |
|---|---|---|---|
| Lock step | 1,259 | 52,798 | 114,074 |
| Settle-alone, sending before it reads its inbox | 78 | 5,490 | 2,574 |
| Settle-alone, reading first (kept) | 108 | 3,754 | 1,933 |

With a core for each unit, in a simulation with measured compute times, lock step took 695 exchanges and settle-alone
(sending first) 28; at 0.3%, 1,371 and 52. The study expected about 370 for lock step. Ours takes three phases a tick, and
then has to choose the canonical forest. Its growth is scalar and was not tuned: on 30 units its critical path was over ten
times settle-alone's.

## Wrong guesses

- **That a regrow costs its defects.** Counting defects, as the study does, promised a speed-up of 7 on 30 units at 0.1%.
  Counting reached vertices too made it about 2. A seam's cluster has two reached vertices for each defect, and one that lacks
  its true partner keeps growing: 921 defects reached 13,365 vertices where 2,500 were right.
- **That a lower tick limit would cure that.** Limits of 48, 64 and 96 gave medians within about 20% of each other on 30
  units. Whole windows need 41 to 87 ticks, and a limit below that costs a phase and another run of the largest cluster.
- **That sending a large piece's surroundings would cure it.** We built this: tiles around a large piece, whose pieces were
  sent and regrown with it. It cut the kernel's runs by up to half and made each larger. On 6x1x5 at 0.1% the median path
  rose from 241 to 287 µs and the worst fell from 7.1 to 3.8 ms; on 6x1x1 at 0.5% the mean rose from 3.6 to 4.1 ms. Wider
  margins were worse. We removed it.
- **That a barrier after each regrow would help.** It changed little. The one barrier that stayed, before the first
  regrow, cut the runs by about a quarter.
- **That an array over the vertices is the cheapest index.** Its cache misses took 16% of the units' time. A small hash
  table for each round, built on first use, replaced it.
- **That units should send each other lowered edges.** Sending the first pass's edges instead, and letting the receiver
  list their partners, took `correlated` on 2x1x1 from 2.45 to 1.9 times one unit's work. It is still no faster than one unit.

## Testing

The simulator delays and reorders messages and stalls units. Its long mode found one fault that the short one missed, after
some thousands of irregular graphs: a model whose loop allows only one shot length got no edges between rounds in its layout. After
the fix, 100,000 windows on random shapes from 1x1x1 to 5x3x5 gave the reference's edges under both protocols and both
rules: 20,000 of surface codes, 60,000 of irregular graphs and 20,000 of toric and repetition codes. These are small models.
At full size, the benchmark compares each window with one unit's.
