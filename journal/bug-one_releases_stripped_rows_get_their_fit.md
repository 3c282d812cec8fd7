# Stripped rows get no fit beside labelled ones: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to results.

After `--strip_custom_counts`, this release's rows of files pass for 0.2.0's. It is the cost of [keeping two releases' rows apart](bug-floquet_rows_of_two_releases_stay_apart.md). The script is in `tests/bugs/open`.
