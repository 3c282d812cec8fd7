# A row of sinter's gets one observable's rate per round

**Found by** the author of [an earlier fix](../decoding/bug-a_compared_rule_gets_its_own_rate_per_round.md), who listed it as left over.

**How it shows.** Two observables fail in a third of the shots. The rate per round is 4.00e-3, and `analyze --json` gives 4.63e-3 (3.60 to 4.64). So the interval is right, and only the value is off.

**Why.** One observable at 4.63e-3 gives the very same row. Its `strong_id` covers the circuit, but is a hash. Any other value would be wrong for that commoner case.

**Fix.** Wherever another way to fail would move the value out of its own interval, only the range is given, and how to narrow it. At first only the table did so. Now the JSON's `value` is null there, and plots have no marker.

A sweep of over 256 observables had the same fault, and worse: its interval didn't cover. With 300 that always fail together it gave 0.00640 to 0.00650, for a true 0.008. Only Python knew the rule, and left such points out.
The rule is now in `error_rate`, for both languages and any number of observables.

**Cost.** A program that reads `value` must allow for null. A point of over 256 observables is saturated once half its shots fail, since one set of them may be a coin's toss.

**Tests.** Its script, `test_the_table_has_no_rate_per_round_that_rests_on_unknown_observables`, `test_a_sweep_of_many_observables_that_fail_together_gives_a_range_that_covers` and `ErrorRate.ObservablesThatWereNotCountedGetARangeForAnyWayToFail`.
