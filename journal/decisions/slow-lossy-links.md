# Slow, lossy links: hubs pair, and heralds erase edges

**The problem.** Real links are slower than a round, and lose pairs with a herald. There the default rule made 2.2 times correlated PyMatching's errors at d=11 and 3.8 times at d=19.
A plain copy of the rule with a switch for each part found three causes. A slow check is a hub, and hubs didn't pair. An erased edge took a stride to cross, while ordinary edges filled. And an erased edge in one part's result backed the other part, though its herald explains it.
Windows and folding were no cause.

**The five changes.** The ratio to correlated PyMatching is 1.05 with all five, on hard tuning shots at d=19.

| Change | Ratio without it |
|---|---|
| A heralded edge is no backer | 1.46 |
| Erased edges merge before pairing | 1.28 |
| Hubs pair | 1.20 |
| The first stride is 4 | 1.18 |
| Offers use the backer's chance without its heralds | 1.17 |

The fifth alone about doubles the errors. Longer waits, and no heavier pairing beside light edges, gained nothing.

**How they were built.**

- *The same arrays.* The fifth change first altered the compiler's offers. That would have needed a second compilation for every stored stream and for soft input, and would have broken the pair costs of `ensemble`, which add an offer to a weight.
  The same number follows from weights that the model has, so version 8 is only a header, but for [lost qubits](dead-checks.md).
- *A stride of no ticks.* Flooding erased edges as clusters reach them needs an exchange for each edge of a chain. Instead their ends start as owners, and the edges fill before the first stride. A chain's letters needed no change.
- *Hubs that sleep.* A wrong guess was that a hub's couple could be merged at once like an erased edge, which would have saved the code for sleepers with several rows. On 12,000 shots at d=15, as ratios:

| A hub's couple | Slow | Slow and lossy |
|---|---|---|
| Doesn't form | 1.65 | 1.24 |
| Merges, with no reach | 1.61 | 1.31 |
| Merges, with a sleeper's reach | 1.30 | 1.21 |
| Merges, with half its weight as its reach | 1.29 | 1.23 |
| **Sleeps** | **1.18** | **1.16** |

**The result** is in [the accuracy page](../../docs/accuracy.md#slow-and-lossy-links), on other links than these.
At d=7, on the same 20,000 shots, the errors fell from 593 to 355 under the default rule, and from 404 to 296 under `ensemble`. Discarding the 5% of shots with the least gap left 77 errors, for 231 before.
Pure erasure stayed as it was, 2,129 errors for 2,169.

**What it costs.** The default rule took 1.5 times its former time on those links, and about 2.6 times with pure erasure at d=5, since every erased edge is now work even if no defect is near it. A first version searched a sorted list for each herald and sorted the edges, and took 10.8 µs a shot with 1.5% erasure at d=7. A table by herald made that 6.8.
The aims were 1.2 times correlated PyMatching's errors on lossy links, at 30 times its speed. One point at d=19 missed the first, with 1.25, 1.15 and 1.29 in three runs, and those below d=13 miss the second.

**Heralds that are mostly false alarms** cost up to 12% at first, since any herald that fires stops its edges from backing. That is right if the herald has already made their partners cheap, and a weak one hasn't.
These are the errors under version 8 over the earlier rule's, in the same 150,000 shots at d=5, with `HERALDED_PAULI_CHANNEL_1` after each gate. Columns are the chance that a herald flips one edge.

| Gates' noise; each heralded Pauli | 2% | 4% | 6% | 9% | 12.5% | 18% | 25% |
|---|---|---|---|---|---|---|---|
| 0.4%; 0.03% | 1.08 | 1.05 | 1.00 | 1.00 | 1.02 | 0.98 | 0.97 |
| 0.4%; 0.1% | 1.12 | 1.02 | 1.00 | 0.98 | 0.97 | 0.97 | 0.97 |
| 0.2%; 0.2% | 1.09 | 1.02 | 0.98 | 0.95 | 0.94 | 0.89 | 0.94 |
| 0.1%; 0.3% | 1.06 | 1.02 | 0.97 | 0.96 | 0.95 | 0.91 | 0.89 |

They cross at 6% in every row, so a model takes version 8 only for a herald of 1/16 or more. Deciding for each edge lost. A limit on the herald's offer made up to 45% more errors, since the fifth change then overrates an edge that its herald explains.
A limit on how far the offer lies below the start weight changed almost nothing. So a model with such heralds and also a true erasure, a hub or a dead check still pays: 13% with heralds of 2% (`tests/bugs/limits`).

**The rule `matching`.** No change to union-find took slow links without loss below about 1.35 at d=19, which is its ordinary gap there. So users can now ask for the exact matcher. It takes weights by costs: by the weights themselves it made 1.14 times the errors on lossy links, against 0.98.
Looking for free edges in many rows at once, and finding a row's costs in one vector, together raised its speed on ten circuits from 3.9 to 6.4 times PyMatching's. Those were single runs on a busy machine. The edges are the same.

On all 26 circuits of `bench/accuracy.py` it made 0.72 of correlated PyMatching's errors at 5.2 times its speed, as geometric means of one run. The worst were 1.01 times the errors, and 1.4 times the speed at d=3.

**The circuit.** A slow check's edge in time spans several rounds, so a round of the model is one period of the links, and the detectors' time coordinate counts those. The entry then states the bulk's rounds, as a file does. An endless shot has no such ratio, and is refused.
With perfect local gates, its error model is that of an independently written circuit, error for error, on 72 settings.

**Not done.** Soft input and programs keep the earlier rule, since a doubtful herald must not erase. Matching only the last half-pass's clusters of five or more defects gave 1.07 on 7% of the defects, and wasn't built.
