# Which faults splitting heats together

## The problem

Three bugs had one cause: [biased noise](../bugs/splitting/bug-splitting_covers_biased_noise.md), [a small patch](../bugs/splitting/bug-splitting_covers_all_of_a_small_patch.md) and [erasures](../bugs/splitting/bug-splitting_covers_a_small_patch_with_erasures.md).
A way of failing that no hot shot had counted for 0, and all runs agreed. Estimates were 4 to 33 times too low.

## The design

**Ways of failing share a ladder only if heat raises them about alike.** A failing shot still belongs to the first part whose own faults make it fail, so no choice of parts can bias a run.

- *Each component and observable has its own parts,* in which only that observable counts as a failure. Components that look alike share them, or a code with perfect measurements would have one for each round.
- *A chain's gain* is the logarithm of the factor by which heat raises its chance. It is a sum over links, so shortest paths give each detector the least gain of a chain through it.
  The detectors that gain ten times less than a region's most form a region within it. That repeats at the inner region's own heat.
- *A region has its guides,* but not those in another component with chains of the same observable, whose failures would hide its own.
- *No mechanism rises above a rate of 2.* Mechanisms are cut into bands by powers of two, so that cooling stays exact.
- *Erasures rise at half the pace.* A link's factor is about e + 2√p, which then scales as a whole.

| Other option | Why not |
|---|---|
| Only components | One error between two patches defeats it, as does lattice surgery. |
| Grow a spot by its neighbours until it gains little | It swallows a noisy neighbour before it has all of its own patch. |
| Count a chain's links, and not its gain | A dead qubit is a link that gains nothing. |
| Multiply each error's odds by the heat | A dead qubit would end up always flipped, and shots would keep growing. |
| Draw a chain by its Chernoff factor, and flip half of it | It needs no heat, but that bound should be far too loose for large codes. |

Those fell on paper. None was built.

## Checks

`bench/splitting.py patches --models 400 --error 0.15` ran seeds 1000 to 1399 at 4c2de180. Only seeds up to 70 were looked at while designing. All 400 got a rate, from 0.82 to 1.19 of the exact one. 399 intervals covered it, and one lay above.
The median took 1.8 s of CPU time, and the longest 78 s. Those codes are small, and have one round. The finder's surface codes over many rounds are in the bugs' entries.

At 92643f1b, seeds 2000 to 2399 all got a rate, from 0.74 to 1.13 of the exact one, and all 400 intervals covered it. CI runs only 12 such circuits, and allows each four standard errors.
The check was repeated as the ranking of bursts changed, each time with fresh seeds. So was `bench/splitting.py hidden --models 200 --error 0.15`, which hides one harmful burst among 40,000, under `plain`. Only its seeds up to 23 were looked at while designing.

| Commit | Check | First seed | Rates | Cover | Of the exact rate |
|---|---|---|---|---|---|
| d234d478 | `patches` | 51000 | 400 of 400 | 400 | 0.82 to 1.17 |
| d234d478 | `hidden` | 52000 | 200 of 200 | 200 | 0.80 to 1.18 |
| 1eb9620c | `patches`, stopped for the next change | 53000 and 53200 | 238 of 238 | 238 | Not summed up |
| **7bb9bc55**, the last change to splitting | `patches` | 55000 | 400 of 400 | 400 | 0.71 to 1.15 |
| 7bb9bc55 | `hidden` | 56000 | 200 of 200 | 200 | 0.77 to 1.17 |

Before d234d478, `hidden` got through six seeds in 400 s. One of those was 100 times too low, and one took 997 s of CPU time.

At 1659ec20, the three points of the manual's workload and the tutorial's six, run as a workload, all got rates. The tutorial's distances came out as 17.8, 19.7 and 24.6.
Short buffers, and dropouts in surface codes, are still unchecked.

## Cost

CPU seconds to 10% for the built-in circuit at d=11, with 0.1% and a 1% seam, in turn on a busy Xeon. Its count is 4.88e-8 a round.

| Seed | c689fd7a | Now |
|---|---|---|
| 1 | 12.8 s, 4.80e-8 | 22.6 s, 5.01e-8 |
| 2 | 10.5 s, 5.35e-8 | 16.7 s, 4.32e-8 |
| 3 | 10.8 s, 4.57e-8 | 12.3 s, 4.83e-8 |

Two joined repetition codes took five to six times as long. Each observable adds its own ladders. A tester's 30 codes with an observable each had only their trials after 13 s, where c689fd7a was done in 1.4 s.
Very uneven surface codes of d=5 and d=13 had no rate after 124 s, for 12 s before.

## What is left

- A component without a boundary, such as a torus, has no regions by gain. It has its own ladder, and its likeliest chains.
- A long, noisy chain that winds through a region of short ones shares their ladder. Only the classes of rare faults tell them apart.
- A stratum in which none of a thousand scouts fails at any heat is only counted cold.
