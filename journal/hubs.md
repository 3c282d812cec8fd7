# Floquet codes: hubs, and checks that repeat

**Both shortfalls are still open.** This records their cause, and what was tried.

## The problem

A Floquet colour code on a torus of 9 by 9 hexagons, for four periods, has faces with 18 neighbours or more: hubs. Measuring each check several times adds small detectors between them.

- With repeated checks at 0.7% noise, the default rule makes 2 to 2.6 times the errors of correlated PyMatching (cPM).
- With single checks at 0.2%, a defect takes 189 ns, against 47 ns on a surface code.

## Accuracy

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

## Speed

No defect pairs, so each grows, on two rows. The profile is flat: reading rows 21%, waking second rows 8%, listing edges 7%, relabelling 7%, clearing 7%.
Hub pairing would cut most of those, and is the next step for both shortfalls. It needs a sleeper of several rows in the kernel and in both grid protocols, and a new version of the rules.
