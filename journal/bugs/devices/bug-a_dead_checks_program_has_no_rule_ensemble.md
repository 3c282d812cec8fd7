# A program with a dead check took the rule `ensemble` in process

**Found by:** a model that wrote none of the code, testing the fixes to dead checks. [One of those](bug-a_programs_dead_check_costs_no_distance.md) caused it.

**How it showed, and why:** It made just the errors of `accurate`, under the other name. A run in process asked only whether its model's version has the rule, and version 6 has all.

**Fix:** It asks as a node does, by the whole model.

**Test:** `test_it_has_no_rule_ensemble_either`.

**Cost:** None.
