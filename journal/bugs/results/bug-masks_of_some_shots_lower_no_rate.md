# Masks of only some errors lowered a rate per round

**Fixed.** Reading sinter's masks caused it, and no release had it. A model that wrote none of the code found it, testing that change.

A collection was resumed with `--count_observable_error_combos`, and combined. `analyze` gave 0.0300 a round for 0.0354.

**Cause.** The masks of the last tenth of the shots passed for each observable's errors in all of them.

**Fix.** Masks count only if they add up to the row's errors. The cost is that any other row is read as if it had none.

**Test.** `test_masks_of_only_some_errors_lower_no_rate`.
