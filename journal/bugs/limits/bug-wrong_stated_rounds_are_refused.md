# Wrong stated rounds passed

**Found by** the author of [the check](../../decisions/stated-rounds.md), who listed it as left over.

**How it showed.** A circuit of 30 rounds without coordinates ran with a stated 90, after a warning. Its rates per round were three times too low. With coordinates, 31 passed in silence.

**Cause.** Without coordinates the check knew only the model's layers, which are a guess.

**Fix.** A round has at least one layer of measurements. So a count is refused if it exceeds both those and the model's layers by more than two. Stim joins equal instructions, so each counts as often as it measures any one qubit.
A circuit that takes fresh qubits for each round is exempt, since it may measure them all at its end.

**Wrong guess.** That the measurements' repeats would do, which were already known. A Floquet code may rightly be said to have three times as many rounds.

**Tests.** `test_stated_rounds_must_fit_the_file` and `test_no_true_count_is_refused_without_coordinates`.

**Cost.** One more walk over a circuit's instructions, when its model is built.

## Why the rest can't be refused

In each case, one user is right and another wrong with the same file and the same number. So their [rates per round are withheld](../../decisions/stated-rounds.md#a-warning-was-not-enough).

| Case | Who is right |
|---|---|
| 31 for Stim's memory of 30 rounds | One who counts the data's readout, which gives the 31st layer of detectors. |
| Too few, without coordinates | One whose round measures each check several times. |
| An error model without coordinates | It has no measurements, and any direction of its graph may be time. |
| [A flat error model that is listed by check](../log/bug-stated_rounds_go_by_the_coordinates.md) | 4 checks in 31 layers, with boundaries at the first and last check, are also 31 checks in 4 layers, with boundaries at the first and last layer. That is a stability experiment, listed by round. With time as its last coordinate, it is the very text of the script's second case. |
