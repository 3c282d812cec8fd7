# The cluster gap

**Problem.** Researchers discard the shots that a decoder is least sure of, and had no confidence to do it by. The aims, at d=15, 0.1% bulk
noise and a 10% seam: discarding a tenth of the shots leaves at most a third of the errors, at no more than 1.5 times the cost of decoding,
and at no cost to those who don't ask. **The first and the last are met. The cost is missed: it is 3 times.**

## What the gap is made from

Errors left after discarding 0, 1, 10 and 50% of the shots, on the same shots for each row (20,000 and 40,000, less a few hundred from the third
row on). Time is with gaps over without. It was taken on a loaded Zen 5, alternating the two, and moves by about 15% from run to run.

| Gap | d=15, 0.1%, seam | Time | d=11, 0.5%, no seam | Time |
|---|---|---|---|---|
| From the correction alone: each end of its edges reaches half their weight | 620, 546, 274, 28 | 4 | 125, 76, 21, 1 | 4 |
| The best of twelve such rules | 620, 532, 237, 22 | 4 | 125, 72, 15, 1 | 4 |
| From the kernel's reaches | 608, 514, 148, 2 | 3.9 | 121, 47, 1, 0 | 4.6 |
| **The same, with no slack on the result's edges** | **608, 513, 134, 1** | **3.1 to 3.5** | **121, 43, 1, 0** | **4.0 to 4.9** |
| The same, but no edge between two vertices without reach | 608, 513, 135, 1 | 3.2 | 121, 43, 1, 0 | 4.0 |
| The same, only through vertices with reach | 608, 514, 218, 114 | 2.0 | 121, 47, 23, 12 | 1.9 |
| The full search, stopped at a gap of 32 | 608, 513, 134, 5 | 2.3 | | |
| Stopped at 20 | 608, 513, 134, 48 | 2.0 | | |

**A wrong guess:** that the correction holds enough. A gap from it alone would have needed nothing of the kernel. It leaves 38 to 48% of the errors, where
the clusters leave 22%. Our reading is that union-find often fails inside a large cluster, which the correction doesn't show.

**Why the full search.** None of the cheaper forms reached 1.5 either, since applying the guides' offers to the search's own weights costs half a decoding before
it starts. And each has a floor: most shots tie at the top, and their errors can never be discarded. A search through reached vertices on the kernel's own
lowered weights would skip the offers. We estimate 1.3 to 1.4 for it, with the floor of the sixth row or a little better, and didn't build it.

## Where it is found

Units could have returned gaps. That needed a field in every job, outcome and batch, a search across a grid's boxes, and a meaning for a window's open sides. Instead the gap is
defined on the whole shot, and whoever asks finds it. A consumer has the defects, as the boundary of the correction, and a sweep can draw them again. So the cluster, the
protocol and the stored formats didn't change, and a failover can't change a gap. The price is a second decoding for streams, and for shots of several windows.
The kernel gained one test of a callback for each half-pass.

A sleeper's reach is the lesser of its limit and the tick. Shots in one batch share the tick, so the gap takes the limit. Otherwise a shot's gap would depend on its neighbours.

## The search

A shot at d=15 has 433 defects. The search extends 720 rows of sixteen edges in 33 turns, and applies 1,700 offers.

| Step | Share of the extra time |
|---|---|
| The search | 70% |
| Applying the offers, and taking them back | 25% |
| Cells to reaches | 3% |

**A wrong guess:** 30 cycles a row and 3 an offer. They take about 85 and 8. A row waits for one gather, and each turn ends in several mispredicted branches.

| Change | Gain |
|---|---|
| Rows share stencils, so a lattice's graph is about 60 kB and not 700 | 4.2 to 3.5 |
| A horizon that moves by 2, 4, 8 or 16 | 3.6, 3.4, 3.9, 4.1 |
| Paths stored at fixed places and packed later, in case the packing held back the next gather | none |
| Offers stored blindly, and the few clashes mended afterwards | none |

## Checks

`tests/decode/test_gaps.py` finds reaches with the decoder that was written from `docs/rule.md`, and the cycle with SciPy's Dijkstra on two copies of the graph. It shares nothing
with the search, which labels one copy and meets in the middle. A search from the boundary alone, as in the study, would give the toric code no gaps. So a component
with an odd cycle of its own is searched from each edge that disagrees with a spanning tree.

One longer run agreed on all 5,600 shots of 300 drawn graphs and 24 drawn circuits, counting each of the three rules, and on 18 more at d=15. It used all three instruction sets.
