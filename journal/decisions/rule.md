# The decode rule

docs/rule.md and docs/models.md have the rules, and docs/accuracy.md today's error rates. This is how they were chosen. What a rule costs, and its
roofline, are in `kernel.md`. cPM is correlated PyMatching.

## Version 2

**Problem.** Users chose between `plain`, with 2 to 6 times cPM's errors, and `correlated`, which took 2.5 times as long and couldn't hold the night. Two faults
gave wrong rates as well, and agreeing with our own reference could show neither:

- Weights were capped at the scale, so an error of 10⁻¹⁵ cost no more than an ordinary one. Shortcuts of 10⁻³⁰⁰ that never fire took 1,200 errors to 3,403.
- Partners more than a round apart were dropped. With one basis numbered first, `correlated` was `plain`: 2,025 errors against 2,027. Heralds were missed the same way.

**Decision.** Change the rule once, for any graph, with all that changes edges or their numbers: half-passes, strides, waiting and sleeping couples; weights up to 100
and absent edges; backers at any distance; edges numbered in the rule's order; the woken sleeper's shorter reach; and the junction by landmarks.

### What it gained

Errors on the same fresh shots, under version 1 and version 2 (`bench/accuracy.py --earlier`, `bench/versus_pymatching.py --earlier`). No constant was tuned on them.
† has errors likelier than not.

| Circuit | Shots | `plain`: 1 → 2 | `correlated`: 1 → 2 |
|---|---|---|---|
| built-in, d=11, 0.3% | 50,000 | 10,285 → 9,219 | 6,445 → 5,519 |
| built-in, d=9, 0.05%, 3% seam | 1,500,000 | 1,431 → 1,156 | 371 → 297 |
| built-in, d=3, 0.01%, 0.1% seam | 20,000,000 | 2,234 → 2,264 | 4,943 → 1,661 |
| built-in, d=5, 0.02%, 0.2% seam | 30,000,000 | 638 → 603 | 420 → 264 |
| built-in, X basis, d=7, 0.5% | 300,000 | 1,250 → 1,140 | 475 → 341 |
| built-in, 2x2, d=7, 0.3% | 30,000 | 4,913 → 4,352 | 3,268 → 2,703 |
| Stim, d=11, 0.5% | 200,000 | 1,121 → 1,020 | 388 → 311 |
| Stim, X basis, d=9, 0.3% | 1,000,000 | 837 → 787 | 307 → 216 |
| Stim, d=7, 0.15% | 8,000,000 | 841 → 834 | 417 → 304 |
| Stim, d=5, 0.05% | 30,000,000 | 554 → 562 | 528 → 337 |
| Stim, d=3, 0.01% | 60,000,000 | 512 → 491 | 2,168 → 440 |
| unrotated, X basis, d=7, 0.4% | 600,000 | 1,812 → 1,625 | 635 → 501 |
| repetition, d=9, 3% | 500,000 | 7,043 → 6,807 | 7,035 → 6,807 |
| per-qubit noise, d=9, 0.3% | 800,000 | 613 → 578 | 238 → 183 |
| 5% readout, d=9, 0.05% | 200,000 | 4,227 → 3,182 | 4,164 → 3,098 |
| XZZX, bias 100, d=7, 0.6% | 500,000 | 1,054 → 818 | 967 → 613 |
| 1.5% erasure, d=7, 0.1% | 200,000 | 39,571 → 38,182 | 284 → 177 |
| 0.8% erasure, d=7, 0.05% | 2,000,000 | 65,248 → 62,246 | 110 → 54 |
| 2.5% erasure alone, d=5 | 300,000 | 80,005 → 79,077 | 676 → 572 |
| one basis first, d=7, 0.4% | 400,000 | 2,027 → 1,904 | 2,025 → 946 |
| shortcuts of 1e-300, d=7, 0.4% | 400,000 | 7,425 → 1,888 | 3,403 → 901 |
| an X-Z edge of 1e-7, d=7, 0.4% | 400,000 | 2,208 → 1,867 | 1,200 → 933 |
| Shalby et al., direct 5x10 | 300,000 | 6,791 → 6,291 | 4,761 → 3,743 |
| Shalby et al., direct 7x14 | 300,000 | 3,630 → 3,458 | 1,980 → 1,434 |
| Shalby et al., direct 9x18 | 300,000 | 1,858 → 1,730 | 791 → 549 |
| Shalby et al., GT 7x14 | 300,000 | 6,640 → 6,269 | 3,797 → 3,138 |
| PyMatching's toric code | 300,000 | 2,205 → 2,054 | 2,205 → 2,054 |
| PyMatching's negative weights † | 300,000 | 30,356 → 30,356 | 30,356 → 30,356 |
| PyMatching's d=13 with chances above ½ † | 10,000 | 559 → 461 | 551 → 139 |
| Lattice surgery CNOT, d=5, 0.1% | 300,000 | 2,798 → 2,798 | 1,509 → 1,319 |
| The same in the X basis | 300,000 | 2,916 → 2,888 | 1,448 → 1,323 |
| Lattice surgery CNOT, d=5, 0.02% | 8,000,000 | 615 → 639 | 403 → 281 |
| Three CNOTs, d=3, 0.05% | 300,000 | 3,042 → 3,018 | 3,101 → 2,264 |
| Seam, d=15, 0.1% | 20,000 | 1,817 → 1,471 | 810 → 647 |
| Seam, d=15, 0.3% | 20,000 | 3,618 → 3,191 | 2,090 → 1,680 |
| Seam, d=15, 0.5% | 20,000 | 6,608 → 5,997 | 4,485 → 3,860 |
| Seam, d=25, 0.1% | 4,000 | 164 → 117 | 37 → 25 |
| Seam, d=25, 0.3% | 4,000 | 532 → 395 | 243 → 155 |
| Seam, d=25, 0.5% | 4,000 | 1,303 → 1,099 | 747 → 558 |
| Seam, d=35, 0.1% | 1,500 | 29 → 20 | 7 → 0 |
| Seam, d=35, 0.3% | 1,500 | 159 → 107 | 52 → 19 |
| Seam, d=35, 0.5% | 1,500 | 488 → 404 | 285 → 170 |
| Seam, d=51, 0.1% | 400 | 8 → 1 | 1 → 1 |
| Seam, d=51, 0.3% | 400 | 29 → 15 | 5 → 0 |
| Seam, d=51, 0.5% | 400 | 122 → 87 | 68 → 32 |

`correlated` is nowhere worse. `plain` makes 0.89 of its old errors over the 33 circuits, and at worst 1.04. On every pair of faults at d=5, in five models, `plain` fails
on 0, 0, 60, 0 and 2,182, where it failed on 0, 0, 210, 0 and 2,334. `correlated` fails on 0.13 to 0.29 of the pairs that it did.

Rates too low to sample were estimated by splitting: failing shots are drawn at a raised noise, and cooled in 1,500 steps. Each figure is `correlated`'s errors a round,
from ten runs of 150 shots, with one standard error. The method itself is good to about 30%.

| Built-in circuit | Version 1 | Version 2 |
|---|---|---|
| d=15, 0.1%, 1% seam | 4.9e-10 ± 14% | 2.5e-10 ± 11% |
| d=21, 0.1%, 3% seam | 2.2e-9 ± 8% | 1.1e-9 ± 11% |
| d=5, four modules, X basis, 0.2%, 4% seam | 2.0e-10 ± 9% | 1.5e-10 ± 10% |

### The options

These are from prototypes, on tuning shots. A figure is the change in errors, as a geometric mean over 32 circuits or for the one named.

| Option | Result | Verdict |
|---|---|---|
| The scale by counting edges, as in version 1 | +2%; +30% with shortcuts of 1e-8 | Lost |
| 97% or 99.7% of the probability for the scale; a least weight of 0 or 4 | +1% or 0; +2% or +3% | A plateau |
| Edges to the boundary back nothing | Typically +10%; five times on heavy hex; heralds do nothing | Lost |
| An error with a herald is backed by its other pieces too | 2.1 to 2.5 times on erasure | Lost |
| Errors with p > ½ taken as they are, and likely edges back nothing | 1,856 errors, not 266 | Lost |
| No rejoining | +6%; +38% at d=5, 0.05% | Rejoin |
| No splitting | Honeycombs +2 to 8%, in twice the time | Split |
| Splitting all loose edges between components | Makes heralds of corners, and shortcuts of rare edges | Lost |
| Tangled from 12%, not 6% | Heavy hex +10% | Lost |
| Hubs pair too | `plain` −5% on one honeycomb | Not worth a second path |
| One pairing, not two | Time +8 to 17% | Lost |
| Guided strides of 3 | +4% | Lost |
| Skipping edges two strides beyond a reach, and a lower reach for couples | `plain` fails on 504 pairs of faults, not 30, under SI1000 noise | Lost |
| **A sleeper that a filled edge wakes loses 6 of its reach** | −5%; −20% with noisy readout; the same time | **Taken.** It is local, so a chain of slices needs one bit for it |
| Instead it waits until tick 30 | −3% | Needs a list |
| Claims and merges by overshoot | −2% | Not built |
| Isolated chains of two edges sleep; all such chains | +1%; +31% | Lost |
| A defect may sleep with the boundary | +14% | Lost |
| An edge's offers have 1, 2 or 3 levels | +20%, +5%, +1.5% | Lost |

### What the product does otherwise than the prototype

- **The user's detector numbers stay on the wire.** Renumbering detectors would have touched every file format, stream and array. The kernel needs a table from detector to place anyway, so the rule's order
  is only a permutation in each kind of round. Edges are numbered in that order, which saves the kernel a table of 32 bytes a vertex. The price is that an edge's `from` may be above its `to`.
- **Every sum over the model counts a repeated edge once.** The prototype unrolled the shot. Its sums for splitting, parts and tangling grew with the length, so a short circuit might have compiled to another
  model than a long one. With the prototype's other choices kept, the product gave its edges on all 39,000 shots of 13 models.
- **A second way to be tangled.** I expected the 6% share of probability to catch any negligible edge between X and Z. It didn't: with 5% readout noise and 0.01% gates the share is 0.4%, since readout errors have
  no second piece, so one edge of 1e-7 switched the guidance off. The plain mean of the edges' shares is 36% there, and at most 0.2% in parts that are rightly apart. Either mean now counts. The first stays
  for heavy hex, which I couldn't measure again.
- **The last resort is the reference's,** and skips the strides in which nothing fills. An edge of 1e-300 weighs thousands of ticks.

### What is missed

`accurate`'s seam threshold is 14.94% against cPM's 15.34%, and the aim was to be within 0.3 points. It makes fewer errors than cPM at both distances, but 6% fewer at d=7 and only 2% at d=15.
These tries are `accurate`'s errors at a 15% seam, on the same 200,000 and 100,000 shots:

| Change | d=7 | d=15 |
|---|---|---|
| None | 48,447 | 24,308 |
| Two further half-passes | 48,424 | 24,241 |
| ¼, ½, 0.9 or 0.95 of a backed error's chance taken off, not ¾ | 49,398; 49,369; 47,686; 47,775 | 25,068; 25,013; 23,817; 23,810 |
| Offers as if backers were 0.7 or 1.5 times as likely | 47,890; 50,364 | 24,056; 26,044 |
| Offers heavier by 2 or 4 | 50,653; 53,283 | 26,280; 28,137 |
| Strides of 1 in the last half-pass, or the last two | 47,962; 47,864 | 23,907; 23,909 |

The ratio must fall by about 1%. The best of these move it by 0.7%, which is near the noise, and one of seven combinations by 1.9%, which I took for chance. Longer waits changed the errors by 0.3% at most.
Strides of 1 in the last half-pass ran in the kernel and in both grids with the reference's edges. But they took `accurate` from 0.89 to 0.96 of the time of version 1's `plain` on the night's mix, past its budget
of 0.95, and alone wouldn't close the gap. So nothing changed. The same gap grows with distance, to 32 errors against 23 for `correlated` at d=51.

A second look, with 600,000 and 300,000 shots, put the ratio 3.3% above cPM's, and about 2.5% would do. Strides of 1 in the last half-pass left 2.6%, or 2.5% after a first stride of 3. On other shots, 0.9 for the ¾ took 1.5% off,
and both together no more. But the weights are `correlated`'s too. On 24 circuits 0.9 changed its errors by −4 to +4%, with no gain in the mean, and it failed on up to 10% more pairs of faults.
So one change costs the default rule, and the other costs 8% of `accurate`'s time to reach the very edge of the aim. The rule stays.

Honeycombs, yoked codes and heavy hex were measured only on the prototype. The product's splitting is checked against `tests/model_rules.py` on random graphs.

### The upgrade

A model's version is its rule's, so nothing else has to carry it to the units. Version 1 keeps only its reader, its validation and its pass in the reference.

A producer that resumes a stored stream has the circuit, but today's compiler gives another model and id. Keeping the old compiler would double the time to compile, and wouldn't match a stream with chosen
windows. Instead the client fetches the stream's model after a refusal, and compares the two: the same edges and observables in each round, and the same defect chances, which both versions store to 0.1%.

## Version 1

**Problem.** We promise one correction for each round, the same on any grid and after any fault. Union-find as published
leaves the forest to the order in which edges happen to merge, and peeling turns a different forest into different edges.
The design study showed that the syndrome check can't police this: a flawed protocol gave wrong edges in 2 of 1,000
windows, and both cancelled their syndrome. So we needed an order that a vector kernel, a lock-step grid and clusters grown
apart could all keep.

**Decision.** A correction is a pure function of the model, the rule's name and nearby rounds, written on one page before
any decoder existed. The order is that of the study's flooding sketch.

| Option | For | Against | Chosen |
|---|---|---|---|
| Any forest, and promise only the logical class | no order to keep | the class itself depends on the forest in large clusters; repeats of a window could differ, so failover would need stored corrections | no |
| By (tick, edge index) | one sentence | every tick's events need sorting, and a newly reached vertex has no owner until the sort is done | no |
| Entering edges first, then edges between defects by weight, then the rest | a vertex's owner is a maximum, which vectors can take, and most events arrive in order | three sentences | yes |
| Unweighted growth | fewer ticks | 357 errors against 171 in the study, at d=25 and 0.1% | no |

We didn't build the first two; their costs are reasoned, not measured. The third ran at 32 to 59 ns a defect in the study.

### Choices that the sketch didn't have to make

- **Open time boundaries keep their edges' places in the order.** Merging a vertex's outward edges into one boundary edge
  would need other weights and tables at each window's ends. This way a window is only a range of rounds.
- **Edges that enter from before a slab are never reported.** With a buffer of at least one round none is ever kept, and an
  edge can then be named by a round of the slab and an index.
- **Likely edges are toggled outside the kernel,** so a pass sees only positive weights. A certain error first looked like
  an edge of the greatest weight. But two ordinary boundary edges can outweigh that, and the decoder would then undo an error
  that always happens. It has weight 0, which never fills.
- **A junction uses one pass under both rules.** It holds few defects, and its partners lie in other rounds.

### How we know that everyone keeps it

The reference shares only the graph and the schedule with the fast path. The kernel's three instruction sets, both grid
protocols, the pool and the cluster are each compared with it edge for edge. Its error counts are within two standard
deviations of the study's at all twelve points (`models.md`). A decoder written from the two pages in `docs/` alone gave the
same edges at its first try, and is now a test. The order didn't change after the page was written.
