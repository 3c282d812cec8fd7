# Stripped rows of 5 and 6 rounds share a curve

**Open.** **Found by** the author of [an earlier fix](bug-bare_rows_of_other_lengths_share_no_curve.md), who listed it as left over.

**How it shows.** Without resets, files of 5 and 6 rounds have as many layers. If their rounds aren't stated and their rows have lost their `custom_counts`, `analyze` fits a Λ per shot to them.

**Why no rule is right.** Those rows differ from ones of 6 and 6 rounds only in hashes and counts. The length can't go into the metadata, since sinter refuses one `strong_id` with two, and a new id would orphan every stored point.

**Tried.** Fitting no files whose lengths are known only by their layers. The script then passes, but 11 tests of `analyze` fail. It takes the fits of every directory of an earlier release whose files state no rounds, and of all error models without coordinates. So it was undone.

**What is printed.** The table marks such a fit "lengths unknown", and says what it rests on. That fixes nothing.

**Tests.** Its script, in `tests/bugs/open`, and `test_the_table_says_what_a_fit_takes_for_granted`.
