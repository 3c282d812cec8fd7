# `collect` reordered its results, and left some out

**Found by:** a model that wrote none of the code, testing sweeps.

**How it showed:** Tasks that differed only in their decoder came back sorted by circuit and then by decoder. With `seconds`, 2,000 tasks gave 369
results.

**Cause:** The results were the directory's rows, sorted by file. A point without shots has no row.

**Fix:** The results are built from the tasks: one for each task and decoder, in their order, and empty where there are no shots. A rule with fewer
shots than the first gets a warning.

**Test:** `tests/sweep/test_collect_identity.py`: `test_results_depend_on_no_order_name_or_earlier_call`,
`test_a_task_that_the_time_left_without_shots_has_an_empty_result` and `test_a_rule_that_has_fewer_shots_than_the_first_is_named`.

**Cost:** A caller that divides by `shots` after a timed sweep must allow for 0. The first rule's row no longer comes before decoders that were named
before it.
