# The rule `ensemble`

[docs/internals/ensemble.md](../../docs/internals/ensemble.md) defines it, and [docs/accuracy.md](../../docs/accuracy.md) has its errors. cPM is correlated PyMatching.

## The problem

Researchers publish the best decoder's rates, and ours at best drew level with cPM. A prototype had shown that belief propagation loses, and that repeating union-find with nudged weights and splicing the results
makes 0.38 to 0.69 of cPM's errors. It needed AVX-512, coordinates, a uniform lattice, one observable on one boundary, whole shots, and the error model's probabilities. The product has none of those for granted.

## Decisions

Experiments in the prototype came first, to see what the rule could do without. Errors and µs a shot, on one busy core of a Sapphire Rapids:

| | d=15, 0.1%, seam | d=15, 0.3%, seam | Stim, d=11, 0.5% |
|---|---|---|---|
| cPM's errors | 556 | 663 | 245 |
| The prototype | 282, 518 | 388, 1,285 | 138, 36 |
| No first rival from the path of least slack | 283, 412 | 391, 1,120 | 142, 33 |
| No cycle is tried twice, nor beside a large group | 283, 494 | 385, 1,265 | 138, 33 |
| The product, with both, before tuning | 301, 482 | 379, 887 | 130, 35 |

- **No path.** Trials find the rival by themselves. That is 7 to 20% quicker, and a path's ties needn't be defined.
- **Large groups are skipped, not cut.** The prototype cut them wherever its search stood, so a cost wasn't a function of the set. It concerns 0.3% of the cycles.
- **Costs come from the model's integer weights and offers.** Probabilities would have needed a new version of the model, with new ids for every stream. We feared that weights of a quarter nat were too coarse,
  and that a fixed four weights to the nat would be wrong at low noise. The last row shows no clear loss, though it also starts from `accurate`, which wasn't measured apart.
- **A window's sides are closed to the trials.** Edges that leave it keep the first result, so a logical class means what it does in a whole shot. Nudges depend on an edge's place in its round, so two windows that
  share rounds run much the same trials there. Default windows gave 174 errors against 172 whole at d=9, and 509 against 506 at d=13. Half the buffer gave 182 and 538.
- **Spans are exact.** The prototype took three sweeps, which depend on how detectors are ordered. The product sweeps until nothing changes, so the reference can use Dijkstra's method. A round is still a byte of a vector.
  By the [gap's](gap.md) 85 cycles a row, a sparse search would take about 1.4 ms at d=25. The sweeps and their slacks take 0.45.
- **Without a boundary, the whole slab is the region.** A span would need a search from every point of the observable. So a torus gets the accuracy but not the speed.
- **Trials run on the kernel,** with one step replaced, so heralds, hubs, tangled parts and all instruction sets came free.
- **A window takes one unit.** A region has up to 600 half-passes of some tens of microseconds, and a grid's exchanges would cost as much as each. Dealing trials to units would work, and isn't built.
  So large windows are past the lag bound, and go to the scheduler's bulk class. A prompt one is given up after 25 ms instead of twice its estimate, since the trials vary by ten times or more between windows.
- **Gaps are `accurate`'s, and 0 where the trials overturn it.** The scores' difference is probably a better confidence, but only shots with a region have one.

## Tuning

Each row changes one thing from the first. Errors and µs; times move by 10% between runs, and errors are good to 3 to 6%.

| | d=15, 0.3% | d=25, 0.3% | Stim, X basis, d=9, 0.6% |
|---|---|---|---|
| cPM's errors | 973 | 322 | 537 |
| The prototype's constants | 552, 930 | 143, 2,935 | 378, 54 |
| n = 1.25d | 581, 756 | 147, 2,196 | |
| Eight trials without a rival, not four (**taken**) | 540, 1,246 | 133, 3,468 | 374, 61 |
| A gate 10 narrower (6 **taken**) | 554, 884 | 143, 2,460 | 390, 48 |
| A margin 10 narrower | 559, 1,079 | 143, 2,704 | 383, 55 |
| Twice the extra cost for a lone edge | 576, 1,045 | 139, 2,803 | 384, 54 |

Small codes wanted more than their distance gave them. With about the effort of d=15, five of six circuits at d=5 to 9 made 3 to 10% fewer errors, in 1.4 to 3 times the time. So d counts as at least 15.
The price is that a small code near its threshold is slower than cPM. With 5% readout noise nothing helped: 0.98 of cPM's errors either way.

### Less effort

The rule was then at 5.5 times cPM's speed, for d=15 to 25, and its profile was flat. So effort was cut instead. Each row changes the first, on the same shots.
Times are single runs on a loaded machine, and move by 15% or more. Errors differ by about 2 and 3% by chance.

| | d=15, 0.3% | d=23, 0.4% | Shalby et al., GT 7x14 |
|---|---|---|---|
| As above | 912, 1,057 | 375, 4,418 | 1,089 |
| 0.7 of the margin | 924, 761 | 387, 3,290 | |
| 0.35 of the margin | 920, 986 | 388, 2,786 | |
| Half the trials | 932, 658 | 400, 3,115 | |
| 0.7 of the lead that stops them | 941, 877 | 421, 3,314 | |
| Three half-passes a trial | 956, 1,022 | 399, 3,672 | |
| Trials that go on from earlier ones (`experiments/chained-trials.patch`) | 946, 815 | 396, 3,528 | |
| 0.6 of the margin, half the trials, 1.5 times the lead (**taken**) | 935, 805 | 376, 3,690 | 1,097 |
| That, chained | 955 | 391 | 1,151 |
| That, with nudges of 11 and 6 | 979, 740 | 413, 2,891 | 1,098 |

Stopping early costs more than a low cap on the trials does. At d=19 and 0.3%, where nothing was tuned, the new constants made 447 errors against 451 on the same shots.
Three alternating runs took 2.95 to 2.99 s of CPU against 3.82 to 3.84. On separate fresh shots at five points, their share of cPM's errors was 0.57, where the old ones' had been 0.51.
That is about twice the error of such a difference, and the paired runs put the loss at 1%.

A logistic fit of the last choice to costs, votes, remembered cycles and the cycle's length gained nothing across a seam, and 5% on the GT circuit alone. Of the errors, 13 to 27% never meet a rival.
Lattice surgery at d=5 stays near 0.8 of cPM's errors: three times the effort gave 883 and 965 errors, against 905 and 966.
That is a CNOT from tqec. A merge of two patches across a 5% seam, at d=5, 7 and 9 in both bases, makes 0.59 to 0.69 of about 500 errors each.

## Time

The floor is the trials' half-passes, at the kernel's own cost for a defect. At d=25 and 0.3% the kernel takes about half the time, so perfect code around it would gain at most twice. The rest is flat:
spans and slacks 15%, costs 10%, finding cycles 10%, nudging 5%, and new edges 3%.

| Change | Gain |
|---|---|
| The second search is pruned by the first's lower bounds | 1% of the profile; none on the clock |
| Cycles are joined in one pass, and sets copied by words | Under 1% of the profile; 4% on the clock, within its noise |

We expected a third off the search from the pruning. A site is probably swept again whenever any one of its rounds changes, so pruning most rounds saves little.

A unit builds the tables at its first window of each shape: that window took 18 ms at d=15 and 41 at d=25. It may leave off between rounds, so that others' windows needn't wait for all of it.
That is ten or more usual windows, and past the 25 ms after which a window is given up and starts again as bulk work. CPU milliseconds for one shape, in single runs on a busy Xeon:

| | d=15, 30 rounds | d=25, 50 rounds | d=25, windows of 192 |
|---|---|---|---|
| At first | 23 | 66 | 56 |
| Partners by a cursor, nearby cells from them without sorting, and the lattice by runs of like rounds | 12 | 36 | 23 |
| And offers in one pass | 12 | 32 | 20 |

The whole cure is to build them once, in the tables that all units map. That needs them flat, and isn't built.

## Beside other streams

`bench/beside_the_night.py --units 5 --cases beside` ran three times on 32 cores of an EPYC. **The job of `ensemble` streams didn't hold:** its lag had a median of 5.6 ms and a p99 of 25 to 33, but its worst stream's p99 was 180, 112 and 67 ms.
The night's worst was 74, 21 and 24 ms, so it held twice. The causes weren't isolated; each unit's first tables and long windows on one unit are the suspects. The counts were the same each time, and on another processor through a kill.

## Checks

Three decoders agree edge for edge: the fast path on three instruction sets, the reference, and `tests/ensemble_rule.py`, which follows the page and has its own compiler. All three tell tried cycles by their edges.
The fast path [first used a 64-bit hash](../bugs/decoding/bug-ensemble_tells_cycles_exactly.md).
