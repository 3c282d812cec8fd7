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

**Two more ways in, closed later.**

- *sinter.* The plugin still decoded Floquet codes under `seamgrid-correlated-2`. sinter's `strong_id` covers only the circuit, the name and the metadata, so a resumed run added matched shots to those of union-find, in one row.
  That name now refuses every model whose rule has changed since version 2, and says to use `-6`, which union-find never had. Sweeps have written `-4`, with another id, since 0.4.0. So no row that is written now has the name or the id of a row that the old decoder counted otherwise, and neither is a label that could be stripped.
- *Two files.* `analyze` took every row without labels for 0.2.0's, and every `run:1.1` for one run. Both were guesses: `sinter combine --strip_custom_counts` gives a row of 0.3.0 the same text, and users choose the same seed again.
  Such a row now has its own file as its origin. It is added to, or fitted with, only that file's like rows and rows that 0.4.0 or later has named. The message names what settles it: the directories, or joining the files if the user knows that one release counted both.

**What allows neither a fix nor a refusal.** It is one file, without its directory, in which somebody has already put rows of 0.2.0 and of 0.3.0 together, and which has no labels, or only one chosen seed's. sinter's own files with `-2` rows from before and after 0.3.0 are the same case.

1. Let F be that file. Let G be a file of surface codes with the same file names and settings, all counted by this release and then stripped. Their rows are named `-2` too, and a fit of G is right.
2. F and G differ only in counts, seconds, `strong_id` and `noise_id`. Any counts are possible for some circuits. Both ids are hashes of models that neither file has, and whether a model matches is a property of that model alone.
3. So a program that has only the file treats both alike. If it fits G it fits F, and if it withholds F it withholds every stripped file of circuits, and every row that sinter has counted under `-2`.
4. Marking G's rows from now on doesn't help. Stripping leaves only the name, the metadata and the id, and changing any of them would part every user's stored rows from their continuation. Files like G that 0.4.0 wrote would stay unmarked as well.
5. Where sinter has added both releases' shots into one row, no program can even name the rows to withhold.

No program that is in use can make such a file's rows any more, so this is a check on old results and no longer a bug: `docs/upgrading.md` says to count those Floquet rows again.

**Tests.** Its script, and in `test_rows_of_releases.py` the tests of a bare file that a later release has labelled, of files without labels, of one chosen seed, and of sinter's names.
