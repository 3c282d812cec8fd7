# A row of sinter's gets one observable's rate per round: no fix is possible

**Found by** the author of [an earlier fix](../decoding/bug-a_compared_rule_gets_its_own_rate_per_round.md), who listed it as left over.

**How it shows.** Two observables fail in a third of the shots. The rate per round is 4.00e-3, and `analyze --json` gives 4.63e-3 (3.60 to 4.64). So the interval is right, and only the value is off.

**Why.** One observable at 4.63e-3 gives the very same row. Its `strong_id` covers the circuit, but is a hash. Any other value would be wrong for that commoner case.

**What is printed.** The table had that value too. It now has only the range, and how to narrow it, wherever another way to fail would move the value out of its own interval. The JSON keeps its `value`, since programs read a number there, and plots keep their marker.

**Tests.** Its script, in `tests/bugs/open`, and `test_the_table_has_no_rate_per_round_that_rests_on_unknown_observables`.
