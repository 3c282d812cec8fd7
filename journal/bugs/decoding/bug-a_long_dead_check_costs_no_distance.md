# A check that was dead for long still multiplied the errors

**Found by:** a model that wrote none of the code, testing clients and figures.

**How it showed, and why:** With one ancilla at 0.5 for 600 rounds, a repetition code made 235 errors for PyMatching's 17.
[The first fix](bug-a_dead_ancilla_costs_no_distance.md) matched exactly, but each dead edge still weighed 2, so 16 rounds cost a whole error.

**Fix:** Such a model gets [version 6](../../decisions/revised-models.md), with a trait that takes the 2 off every edge, as soft input does beside a leak. Changing version 4 was unsafe, since nodes of 0.3.0 decode that.
`ensemble` then made more errors than `accurate`, such as 101 for 41, since its trials are union-find. It then had none in such a model, and [now they only have no votes](bug-one_dead_check_costs_ensemble_none_of_its_gain.md). Gaps take the 2 off too, or they would miss a logical error that runs along the check.

| Errors under `plain`, at d=5 | Before | Now | PyMatching |
|---|---|---|---|
| Repetition code, 600 rounds, 0.5 | 235 | 17 | 17 |
| The same at 0.45 | 55 | 11 | 13 |
| The same at 0.4 | 17 | 7 | 7 |
| Surface code, 100 rounds, two at 0.5 | 385 | 187 | 187 |

**Test:** The script, `KernelTest.MatchesTheReferenceWithADeadCheck`, `test_a_gap_crosses_a_dead_check_for_nothing` and `test_a_dead_checks_stream_of_c689fd7a_keeps_its_edges`.

**Cost:** Its rows are named `seamgrid-RULE-6`, and its streams need upgraded nodes. On short shots the trials had helped: 74 errors for 85 at 20 rounds.
