# Stripped rows got no fit beside labelled ones

**Found by** a model that wrote none of the code, testing the fixes to results. [Keeping two releases' rows apart](bug-floquet_rows_of_two_releases_stay_apart.md) caused it.

**Cause.** After `--strip_custom_counts`, a file's row passes for 0.2.0's. In a bare file, this release's labelled rows passed for 0.3.0's, the one release whose names can mislead.

**Fix.** [A row now says that a later release named it](../results/bug-bare_rows_of_other_lengths_share_no_curve.md), which also has the cost.

**Test.** Its script, in `tests/bugs/fixed`.
