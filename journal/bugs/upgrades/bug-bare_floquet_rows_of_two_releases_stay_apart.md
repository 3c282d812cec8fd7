# Bare Floquet rows of two releases share a curve

**Found by** the author of [an earlier fix](bug-floquet_rows_of_two_releases_stay_apart.md), who listed it as left over.

**How it shows.** 843e18f runs d=6, and 0.3.0 adds d=9 to the same directory. Given only a copy of `stats.csv`, `analyze` fits both, though 0.3.0 decodes them better.

**Why.** That file was compared with one in which 0.3.0 ran both. The decoder's name, the metadata with its `noise_id`, and the labels' runs are equal. The d=6 rows differ only so:

| Run by | Shots for 20 errors | `strong_id` |
|---|---|---|
| 843e18f | 572 | 5d07d003… |
| 0.3.0 | 1,087 | 9c1b9e2b… |

The id is a hash of a model that the file lacks, and any count is possible for some circuit. Nothing says that the circuits are Floquet codes, either. So a rule that refused the first file would refuse every sweep of files that 0.3.0 extended.

Both programs that wrote it are released, and no shots that 0.4.0 counts are affected. The directory gets the right answer.

**Fix.** Refuse that kind of file, and name the directory. Old shots always get the label of a directory's first run, so only such a label has two meanings. A row with it is fitted only with rows of the same label, and with those that 0.4.0 or later has named.
Fitting only files that have run since 0.4.0 was tried too, and takes the fits of all stored directories, which are right.

**Cost.** A bare copy of a file that 0.3.0 extended by a distance has no fit, and nor have two of its sweeps' bare files together.

**What remains.** Rows of both releases look like one run's if all were stripped, or if two directories with the same chosen seed were joined by hand. They get a fit only if they state their rounds. Refusing them would refuse every stripped or seeded file of any release.

**Tests.** Its script, and `test_a_bare_file_that_a_later_release_has_labelled_joins_no_two_releases`.
