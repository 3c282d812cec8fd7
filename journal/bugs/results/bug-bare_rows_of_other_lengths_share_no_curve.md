# Bare rows lacked what their directory knew

**Found by** the author of [an earlier fix](bug-files_whose_rounds_follow_the_distance_get_their_fit.md), who listed it as left over.

**How it showed.** Files of 5 and 6 rounds shared a curve in a copy of `stats.csv`, though not in their directory.

**Cause.** Only `run.json` had a file's length, and the release that named its row. For want of the latter, [stripped rows got no fit](../upgrades/bug-one_releases_stripped_rows_get_their_fit.md), and [a seeded Floquet family got two curves](../sweeps/bug-a_floquet_sweep_keeps_its_smallest_distance.md).

**Fix.** A file's row repeats its entry in `run.json`, as the count `length:DECODER:REPEATS:STEPS`. So do the rows that `collect` returns, if no earlier release counted any of their shots.
It holds only under that decoder's name, since a directory of 0.3.0 renames the rows that are appended to it.

| Other option | Why not |
|---|---|
| In the metadata | It changes every `strong_id`. |
| In the labels | 0.3.0 would no longer know them. |
| A count of 0 | `sinter combine` drops it. |
| Fit no bare rows without stated rounds | It refuses most right fits. |

**Tests.** Its script, and the last two of `test_rows_of_releases.py`.

**Cost.** About 40 bytes a row, and `run.json` is read whenever rows are written. A program that takes every count but the labels for a gap's bin must skip one more.

**What remains.** Earlier releases recorded no length, and stripped rows have lost theirs. Their rows of 5 and 6 rounds differ from those of 6 and 6 only in hashes and counts, so no rule tells them apart (such fits are [now withheld](bug-stripped_rows_of_other_lengths_share_no_curve.md)).
