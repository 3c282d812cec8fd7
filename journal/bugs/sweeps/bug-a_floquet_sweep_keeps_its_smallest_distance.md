# A Floquet family got two curves

**Found by** a model that wrote none of the code, testing the fixes to results. Sizes 3 and 6 got no Λ. Nor did a family with `ensemble-2` and `-6`.

**Cause.** A row is named by the version that last changed its counts, and that goes by the model. `analyze` took two names for two decoders.

**Fix.** A point joins a newer version's curve if that version is known to give its counts too. `run.json` shows which releases ran it. In a bare file, a shared label shows that one program counted both rows.
Users choose the same seeds under several releases, so only a label with a seed of over 32 bits will do, and a directory's runs vouch only for its own shots.
The first fix trusted any label for version 4, since labels came with it. But later releases label older rows too, and a tester got a Λ of 3.43 for 2.72 (`test_a_shared_seed_shows_no_shared_release`).

| Other option | Why not |
|---|---|
| Join all versions | A `-2` of 0.2.0 may be a model that is now matched. |
| Give every file's rows the newest version | It renames the rows of all users of files, whose counts haven't changed. |

**Test.** `test_one_releases_family_has_one_curve_whatever_its_names`.

**Cost.** The rows keep their two names, so sinter's plots still show both. So did `analyze` for the bare rows of a run with a `seed`, until [rows said which release named them](../results/bug-bare_rows_of_other_lengths_share_no_curve.md) (`test_a_seeded_familys_bare_rows_have_one_curve`).
