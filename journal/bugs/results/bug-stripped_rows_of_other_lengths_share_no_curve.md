# Stripped rows of 5 and 6 rounds share a curve

**Found by** the author of [an earlier fix](bug-bare_rows_of_other_lengths_share_no_curve.md), who listed it as left over.

**How it shows.** Without resets, files of 5 and 6 rounds have as many layers. If their rounds aren't stated and their rows have lost their `custom_counts`, `analyze` fits a Λ per shot to them.

**Why no rule is right.** Those rows differ from ones of 6 and 6 rounds only in hashes and counts. The length can't go into the metadata, since sinter refuses one `strong_id` with two, and a new id would orphan every stored point.

**Tried.** Fitting no files whose lengths are known only by their layers. The script then passes, but 11 tests of `analyze` fail. It takes the fits of every directory of an earlier release whose files state no rounds, and of all error models without coordinates. So it was undone.

**Then tried.** Marking such a fit "lengths unknown" in the table, which fixed nothing. And fitting only stated rounds, which took the fits of sinter's rows too, and of files whose lengths a run had measured.

**Fix.** A sweep's files get a fit only if their rounds are stated, a key such as `r` names their length, or a run has measured it. Layers are no longer read at all, and an error model's steps no longer get two rounds of slack.

That at first took the fits of repetition codes with one layer of noise, written as error models. Their layers run along space, and had passed only by the slack. A chain of edges has no length but its distance, so a run now records it as one step.

**Cost.** Earlier releases' files without stated rounds have no fit until their workloads are run again, which draws no shot. Other error models without coordinates, and those with d + 1 steps, need their rounds stated.

**Tests.** Its script, `test_files_get_a_fit_only_if_something_shows_their_lengths` and `test_files_without_stated_rounds_are_joined_by_their_measured_lengths`.
