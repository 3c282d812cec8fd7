# Points without errors hid a poor fit

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** 100 shots at each distance from 31 to 51 narrowed Λ's interval 3.5 times, and cleared its mark.

**Cause:** Each point counted as a degree of freedom, though one that expects no error adds nothing to the deviance.

**Fix:** A point counts only if it has an error, or expects half of one: it then adds at least 1 to the deviance.

**Test:** `test_points_that_say_nothing_change_no_fit`. The tests of the intervals' coverage are unchanged.

**Cost:** None known. No round's path is touched.
