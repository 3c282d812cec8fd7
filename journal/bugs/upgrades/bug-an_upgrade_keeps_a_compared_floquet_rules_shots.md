# An extended Floquet comparison lacked its old shots

**Found by** a model that wrote none of the code, testing the fixes to results. The compared rule had 1,000 of 10,000 shots, with a warning.

**Cause.** [Naming rows by their model's version](bug-floquet_rows_of_two_releases_stay_apart.md) renamed the point, but not the rules in its `versus:` counts.

**Fix.** Under a point named `-4`, each rival's `-2` becomes `-4`: in the tallies, in others' rows and in a fetched job. Only 0.3.0 wrote such counts, and it matched those models under every rule.

**Tests.** `test_a_compared_rule_keeps_its_shots_under_its_new_name`, `Out.ARenamedPointKeepsEachCountOfItsRivals`.

**Cost.** `stats.csv` is rewritten once.
