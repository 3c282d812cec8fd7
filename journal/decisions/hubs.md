# Floquet codes: hubs, and checks that repeat

Such models now [match exactly](#exact-matching), which cures their accuracy. **Their speed still falls short.**

## The problem

A Floquet colour code on a torus of 9 by 9 hexagons, for four periods, has faces with 18 neighbours or more: hubs. Measuring each check several times adds small detectors between them.

- With repeated checks at 0.7% noise, the default rule made 2 to 2.6 times the errors of correlated PyMatching (cPM).
- With single checks at 0.2%, a defect took 189 ns, against 47 ns on a surface code.

## Union-find

`plain` already makes 1.7 to 1.8 times uncorrelated PyMatching's errors, so the guidance isn't the cause. Each change below was made alone, in a copy of the reference.
Figures are errors over cPM's, which made 94 and 43, so they are good to about 10%.

| Change | Three repeats | Two |
|---|---|---|
| None | 2.16 | 2.51 |
| Nothing pairs | 2.14 | 2.51 |
| **Hubs pair too** | **1.39** | 2.21 |
| Strides of one tick | 2.01 | 2.67 |
| All weights times 2; times 0.6 | 2.29; 2.60 | 2.67; 3.23 |
| All weights less 6; plus 8 | 2.14; 2.22 | 2.47; 3.02 |
| Each end at a hub weighs 4 more; 10 more | 2.00; 1.87 | 2.30; 2.35 |
| An edge between two hubs weighs 6 more; 6 less | 1.59; 2.78 | 2.26; 3.79 |
| Larger clusters wait until tick 50 | 2.17 | 2.51 |
| Their hubs wait until tick 60 | 2.23 | 2.72 |

**Pairing does nothing on these circuits,** since nearly every edge that matters ends in a hub. That explains two thirds of the excess with three repeats, but little with two.
Our reading of the rest, which no run isolates: a cluster that reaches a hub is a few edges from wrapping round the torus, and its spanning tree then decides the class.
A wrong guess was that small detectors pair with the wrong mates.

No change to the compiled weights comes near 1.3, and nor does hub pairing. [`ensemble`](ensemble.md) does: 244 errors against 295, and 75 against 67, in 6,000 shots, before its last tuning.
But a torus has no regions, so it took 1.3 to 1.6 times cPM's time. A version of the model under which the default rule runs trials was considered, and not built:
it would only rename `ensemble`, take the quick rule from these circuits, and bind stored streams for good.

Its time was flat, since no defect paired and each grew on two rows: reading rows 21%, waking second rows 8%, listing edges 7%, relabelling 7%, clearing 7%.

## Exact matching

The blossom matcher that [graphs by their ratios](true-ratios.md) had turned down was reworked to run on the kernel's rows. So batches, flat shots, guides, heralds, gaps, shifts and `ensemble` came with it.
Errors, and ns a defect in single runs on a busy Sapphire Rapids, on the same shots:

| Size, noise, repeats | Union-find | `accurate` by union-find | Matching | `accurate` by matching | cPM |
|---|---|---|---|---|---|
| 9, 0.2%, 1 | 1, 253 | 1, 496 | 1, 287 | 1, 497 | 3, 1,644 |
| 9, 0.7%, 1 | 194, 225 | 185, 451 | 135, 437 | 136, 734 | 140, 2,799 |
| 9, 0.7%, 2 | 155, 276 | 115, 532 | 74, 415 | 67, 716 | 77, 3,467 |
| 9, 0.7%, 3 | 363, 295 | 291, 667 | 167, 594 | 147, 1,073 | 192, 3,875 |
| 6, 0.3%, 3 | 373, 223 | 341, 427 | 257, 404 | 239, 634 | 255, 2,149 |
| 6, 0.4%, 1 | 400, 176 | 383, 354 | 313, 357 | 303, 592 | 310, 1,628 |

Three things make it five to eight times as quick as cPM. They were built together, and not measured apart.

- Defects that are each other's nearest start matched, with regions that meet halfway.
- A position has one word, with its region, its rate and its reach modulo 256. So one gather gives the time at which each of a row's edges fills.
- Only growing vertices have alarms, in a ring of 256 ticks. Those that are due together are weighed together, and one whose region has stopped by then is never read.

Batches of about 2¹⁵ places instead of 2²⁰ then took a quarter off at 0.2%: 3.7 to 4.3 µs a shot on either side of that size, against 5.1 to 5.6. Union-find took 3.4 to 4.0.

## Decisions

- **Every model of mostly hubs matches,** and not only those that repeat their checks. Single checks lost 1.3 to 1.4 times too. The price is up to twice the time near the threshold, and no grids.
- **It is version 4 of the model,** with version 2 as its former self. A stream that release 0.2.0 had stored was resumed from the same circuit, and gave that release's predictions.
- **The code fixes the ties.** Hashing the edges into the weights would make the lightest set unique, but needs 64-bit lanes and a heap, and the reaches would still be the code's. So the reference shares the matcher.
  In its place, brute force and PyMatching check the weight, and a hash pins the ties.
- **`ensemble`'s trials stay union-find.** With three repeats it made 226 errors from union-find's start and 183 from matching's, where `accurate` makes 243.

## Speed

The aim was three times a surface code's time for a defect. It is 256 ns against 45, so 5.7 times, as it was before. The profile is flat again, and setting up and clearing the couples' records is about a third of it.
By estimate, making those only when a tree meets them, and pairing twice, would reach 3.3 times, and hub pairing in union-find 2.5 to 2.8. Neither is built. The second would bring the errors back.
