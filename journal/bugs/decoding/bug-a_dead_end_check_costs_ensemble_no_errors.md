# A dead end check costs more errors than in 0.3.0

**Fixed** by [bundles](../../decisions/dead-checks.md), after two attempts that are told here. A model that wrote none of the code found it, testing the fixes for dead checks.

**How it shows.** With the end check of Stim's repetition code dead, `ensemble` makes 1,160 errors where 0.3.0 makes 923. With its last two dead, at d=7 and 6% noise, the default rule makes 830 for 297, and PyMatching 832.

**Cause.** A dead check's detectors are in effect one, which has an edge to the boundary in every round. Together those are many times likelier than one of them, and [exact matching](bug-a_dead_ancilla_costs_no_distance.md) weighs only one.
PyMatching shows it, on the same 100,000 shots at d=9 with 25 rounds:

| Errors | End check dead | The middle one |
|---|---|---|
| PyMatching | 1,158 | 1,890 |
| PyMatching, with Stim's pieces [rejoined](../../../docs/models.md#splitting-and-rejoining) | 1,256 | 1,536 |
| The same, with the check's detectors and parallel edges merged | 776 | 1,472 |
| The same, with only its edges to the boundary given their sum | 782 | 1,536 |
| Our default rule in 0.3.0 | 967 | 1,886 |
| Now | 1,256 | 1,535 |
| With the first attempt | 800 | 1,535 |

So our matching is exact, and makes just PyMatching's errors on the same weights. Stim's pieces swell the edges to the boundary, which helps PyMatching here by accident.

**First attempt** (3bf6dc8f). The compiler gave each of those edges the weight of eight together, or fewer if the check was only nearly dead. A model serves every length of shot, so it can't count the rounds, and sixteen gained no more.
The script gave 797. Of 236 generated circuits with one dead check, 21 gained by over three standard errors, and none lost by over 1.4.

A second tester killed neighbouring checks, which we hadn't. The edge between two dead checks repeats too, but kept its weight, so two pooled edges beat it. That tripled the errors at d=3: 1,245 for 407.

**Second attempt.** It pooled every edge whose ends are each dead or the boundary, by the exact chance of an odd number of errors. Both of that tester's cases passed. On 457 circuits with any number of dead checks:

| Errors | 0.3.0 | Now | Second attempt | PyMatching |
|---|---|---|---|---|
| `plain` | 397,352 | 368,796 | 355,558 | 370,300 |
| The default rule | 363,292 | 351,564 | 338,389 | 370,300 |

But two surface codes with all checks dead made 1.45 and 1.69 times the errors under `plain`, which we didn't trace. Soft input couldn't undo the pooling either: where a shot said that the check was well, the first attempt made 857 errors for 693.

**Why it stayed.** Both attempts were undone. Without them we make about matching's errors, and with them some circuits make far more. A sound fix would merge a dead check's detectors in each window, where the rounds and the shot's own weights are known.

**Tests.** The script and `two_dead_end_checks_cost_no_more_than_before`, in `tests/bugs/fixed`. `pooling_favours_no_boundary_over_a_dead_neighbour` guards against the first attempt's mistake.
