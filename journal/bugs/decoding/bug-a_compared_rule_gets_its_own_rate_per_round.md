# Other decoders' rates per round were too high with several observables

**Found by:** a model that wrote none of the code, testing sweeps.

**How it showed:** With two observables, one rule failed 5.45e-3 per round when named first, and 6.98e-3 when named second or counted by sinter.

**Cause:** Those rows had no errors by observable, and no number of observables, so they were taken to have one. Its flips cancel more often.

**Fix:** Compared decoders are counted by observable, and sinter's `obs_mistake_mask` counts are read. Any other row takes its number of observables
from rows of the same settings. Its value is for independent observables, and its interval reaches from random sets, which cancel least, to one set,
which cancels most. Counts that cover only some of a point's rows are dropped.

**Test:** `tests/results/test_analysis_claims.py`: `test_a_row_without_observables_gets_an_interval_for_any_way_that_they_fail`, against exact chains, and
`test_a_compared_decoder_has_its_errors_by_observable` in `tests/sweep/test_collect_identity.py`.

**Cost:** Such rows have wider intervals per round at high rates. A row that has nothing beside it and doesn't say `observables` is still taken to
have one, since nothing in it tells.

**A row with none of ours beside it** was still taken to have one observable. Its interval per round now covers any number of them, and Λ weighs it by the wider side. `test_a_row_without_observables_gets_an_interval_for_any_way_that_they_fail` shows it.
That widens the interval of a row that has only one, by about half its rate per shot, unless its metadata has `observables`.
