# A point that both releases had extended dropped out of its fit

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed:** A Stim file's point with stated rounds was run by this version, by 0.2.0 and by this version again. All its shots were
then shown under a superseded decoder, and Λ was fitted without it.

**Cause:** 0.2.0 counts such a point under its id without a length. The next run superseded every point with those labels, that one
too, though its id shows that it is the same experiment. `analyze` joined the two, and spread the mark.

**Fix:** That twin is as current as the point (`Tallies::twin_of`), and a sweep counts its shots towards the stop rules.

**Test:** `Out.APointSupersedesOnlyOtherExperimentsWithoutALength`, `test_a_point_that_both_releases_extended_is_one_point`.

**Cost:** `stats.csv` has a row for each id, which `analyze` adds up. In a job each id still has its own stop rules, since nodes of both
releases must divide a run's shots alike.

**What was weighed:** Folding the twin into the point would count its row twice after a save that was cut short.
