# Dead checks: bundles of parallel edges, found in each window

**The problem.** A check whose result is random joins its detectors into one. Matching by costs already made those edges free, but it weighed only one of the edges that then become parallel, and let each back the other part by itself.
Four scripts showed the cost: a repetition code's end checks (359 and 1,089 errors, where merging by hand gives 218 and 248), a boundary check at distance 3, and stretches under 16 rounds, which weren't matched at all.

**Options.**

| Option | Result |
|---|---|
| Add the edges up in the compiler | [Tried twice, and undone](../bugs/decoding/bug-a_dead_end_check_costs_ensemble_no_errors.md). A model serves every length of shot, so it can't count the rounds. |
| Merge the detectors in the error model, and decode by union-find | 0.77 of correlated PyMatching's errors over 29 circuits, but 2.78 at worst. |
| The same, and match | 0.63, and 1.00 at worst. It needs a second graph for each window, and a way back to the user's edges. |
| **Keep the graph, and give one edge of each bundle the summed weight** | The same matchings, since free edges lead to that edge. Corrections, junctions and checks don't change. |

The last was built. A bundle's weights are never above its edges', so the kernel needs only two things that it had: offers by name, and taking an edge out of a guide's plane. The chances come back from the weights, by a scale that the model's header now keeps in one byte.
So the arrays don't change, soft input keeps its own weights, and stored streams keep their edges.

**Results,** on 29 circuits with the same fresh shots for each decoder, before the two changes below:

| Errors, as a share of | Geometric mean | Worst |
|---|---|---|
| 0.4.0's, under `plain` | 0.85 | 1.01 |
| 0.4.0's, under the default rule | 0.83 | 1.00 |
| PyMatching's, under `plain` | 0.86 | 1.03 |
| Correlated PyMatching's, under the default rule | 0.66 | 1.00 |

They took 1.8 times 0.4.0's time. The two short stretches, which union-find had decoded, took 14 and 18 times.

Two things went wrong at first:

- The boundary check at distance 3 only fell from 256 errors to 148, for `plain`'s 65. One fault still failed: its bundle backed two other edges, which together cost less than the true one. Counting a bundle's offers at half gave 61 for 173 on other shots, and 3,861 for 3,867 over eight more circuits. At 0.3 it was 60 and 3,871.
- `ensemble` skipped its trials beside any bundle of eight edges, since they undo it in a repetition code. That cost surface codes up to 26% more errors, so now only models without backers skip them.

**A third, found later: a lost data qubit beside a dead check.** The qubit's edges at ½ in A and B share its Y errors, so each starts at about ⅛ under a guide, until the other backs it. As loops they made no offers, and so were never free again.
Taking out one piece at a time showed that: the halved evidence and the weights given back changed 2% at most, and the loops' own offers cured it. Dead edges now keep their start weight, which does better still.
These are the default rule's errors in the same 20,000 shots, at distance 5, 0.3% and 10 rounds. Qubit 27 is lost, or 16 in the last row. Circuits with dead checks alone kept their counts.

| Dead checks | Correlated PyMatching | 0.4.0 | Bundles at first | With the loops' offers | Dead edges stay free |
|---|---|---|---|---|---|
| 17, 26 | 864 | 881 | 1,033 | 877 | 776 |
| 17 | 367 | 374 | 404 | 355 | 291 |
| 26 | 695 | 768 | 889 | 798 | 652 |
| 19, 26 | 732 | 774 | 895 | 770 | 677 |
| 37 | 243 | 247 | 250 | 222 | 178 |
| 17 | 409 | 460 | 494 | 395 | 305 |

That cure left two costs. `ensemble` undid the gain, and a qubit whose only error at ½ is Y made up to 18% more errors than under 0.4.0. We first blamed the trials for knowing no bundles, and thought of skipping them.
The cause of both was in the compiler. Its start weights and offers take an edge's errors to exclude each other, so a lost qubit and one with only Y errors got the same arrays. Yet the first one's two edges are independent, and the second one's always happen together.
Keeping every dead edge free was right for the first, and the model's offers, which `ensemble` still took, for the second.

So the compiler now notes the edges that are random by their own errors, and version 8 gives those no guidance. Dead loops make their offers again, and the bundles' special case is gone. Errors in the same shots, as before but with another seed:

| Circuit | Default: 0.4.0's rule | All dead edges free | **Now** | `ensemble`: 0.4.0's rule | All dead edges free | **Now** |
|---|---|---|---|---|---|---|
| Qubit 27 lost, check 26 dead | 768 | 644 | 644 | 772 | 766 | 640 |
| Only Y errors on 27, check 26 dead | 552 | 654 | 551 | 398 | 405 | 397 |
| Only Y errors on 27, check 37 dead | 215 | 205 | 187 | 159 | 156 | 160 |
| Ancilla 28 depolarized after every gate | 1,043 | 460 | 460 | 1,096 | 1,030 | 444 |
| Such an ancilla at distance 7 | 284 | 162 | 162 | 256 | 236 | 129 |
| A lost qubit and a dead check at distance 11 | 66 | 65 | 65 | 48 | 45 | 40 |

Over 25 such circuits the default rule is at most 5% above 0.4.0's (61 errors for 58, with no lost qubit), and `ensemble` 1%. Not merging the tied edges at all was worse on one: 293 for 187.

**What wasn't deleted.** A client finds a stored stream's model by compiling its text as each release did, and must then give that release's edges. So these stay:

| Special case | Who needs it |
|---|---|
| `has_dead_check`, `FreePaths` and version 6 | 0.4.0's streams with dead checks. Also checks that are only nearly dead, soft input and programs, which have no version 8. |
| `weight_by_costs` | The same, and `matching`. Bundles are a layer on it. |
| `trials_vote` | 0.4.0's `ensemble` beside a dead check, and today's. |
| `has_leak` and widened windows | Soft streams, whose leaks are in the shifts and not in the model. |
| `outweigh_trials` | No stored stream. But a repetition code's trials would undo its bundles. |

**Limits.** Gaps and the trials of `ensemble` know no bundles. An edge that leaves the window is in none. The reference shares `bundles.cc` with the kernel, as it shares the matcher.
