# An extended Floquet comparison lacks its old shots

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to results.

The compared rule had 1,000 of 10,000 shots, with a warning. Naming rows by their model's version caused it.

**Cause, as read.** Its old counts stay under the old name.

**Test.** `tests/bugs/open/an_upgrade_keeps_a_compared_floquet_rules_shots.py`.
