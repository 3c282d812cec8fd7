# A rule that was its own rival had its shots twice

**Found by** a model that wrote none of the code, following the manual. `rule` was a list, and `compare_with` named one of them.

**Cause.** A workload's results had a row for each rival.

**Fix.** They leave out the point's own rule.

**Test.** `test_a_rule_that_is_compared_with_itself_has_its_shots_once`.

**Cost.** None.
