# The decode rule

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

## Choices that the sketch didn't have to make

- **Open time boundaries keep their edges' places in the order.** Merging a vertex's outward edges into one boundary edge
  would need other weights and tables at each window's ends. This way a window is only a range of rounds.
- **Edges that enter from before a slab are never reported.** With a buffer of at least one round none is ever kept, and an
  edge can then be named by a round of the slab and an index.
- **Likely edges are toggled outside the kernel,** so a pass sees only positive weights. A certain error first looked like
  an edge of the greatest weight. But two ordinary boundary edges can outweigh that, and the decoder would then undo an error
  that always happens. It has weight 0, which never fills.
- **A junction uses one pass under both rules.** It holds few defects, and its partners lie in other rounds.

## How we know that everyone keeps it

The reference shares only the graph and the schedule with the fast path. The kernel's three instruction sets, both grid
protocols, the pool and the cluster are each compared with it edge for edge. Its error counts are within two standard
deviations of the study's at all twelve points (`models.md`). A decoder written from the two pages in `docs/` alone gave the
same edges at its first try, and is now a test. The order didn't change after the page was written.
