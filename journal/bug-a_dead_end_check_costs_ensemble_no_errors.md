# A dead end check cost more errors than in 0.3.0

**Found by:** a model that wrote none of the code, testing the fixes for dead checks. [Exact matching](bug-a_dead_ancilla_costs_no_distance.md) had caused it.

**How it showed.** With the end check of Stim's repetition code dead, `ensemble` made 1,160 errors where 0.3.0 makes 923.

**Cause.** A dead check's detectors are in effect one, which has an edge to the boundary in every round. Together those are many times likelier than one of them, and matching weighs only one.
PyMatching shows it, on the same 100,000 shots at d=9 with 25 rounds:

| Errors | End check dead | The middle one |
|---|---|---|
| PyMatching | 1,158 | 1,890 |
| PyMatching, with Stim's pieces [rejoined](../docs/models.md#splitting-and-rejoining) | 1,256 | 1,536 |
| The same, with the check's detectors and parallel edges merged | 776 | 1,472 |
| The same, with only its edges to the boundary given their sum | 782 | 1,536 |
| Our default rule in 0.3.0 | 967 | 1,886 |
| Before the fix | 1,256 | 1,535 |
| Now | 800 | 1,535 |

So our matching was exact, and our weights wrong. PyMatching gained by accident from Stim's pieces, which swell the edges to the boundary.

**Fix.** The compiler [pools](../docs/models.md#dead-checks) those edges: each weighs as eight together, or fewer if the check is only nearly dead. Devices, soft input, gaps and programs get that with the model.
A model serves every length of shot, so it can't count the rounds. Sixteen gained no more at 25 or 100 rounds, and less at 6, and under `ensemble` on surface codes.

Of 236 generated circuits with dead checks, 72 got other predictions. `plain` went from 29,096 errors to 27,685 there, for PyMatching's 29,551, the default rule from 19,881 to 19,138, and `ensemble` from 18,505 to 17,883.
On 21 a rule gained by over three standard errors, and on none did one lose by over 1.4. The open bugs of a dead check in the other basis, of short stretches and of healed checks make just the errors that they made.

**Tests.** The script, and `tests/test_pooled_dead_checks.py`, which compares six ways of decoding with PyMatching on the merged graph. `tests/model_rules.py` has the rule as Python.

**Cost.** Such models get other ids. Their version is new in this release, and streams of 0.3.0 keep their edges. Nothing is added to a round's path.
