# Whose shots a row of `stats.csv` has

## The problem

`stats.csv` is sinter's file as much as ours. People append to it, sort it, copy it over another and run `sinter combine` on it, and a sweep must
then add its new shots. Rows had no owner, so one was guessed: from running sums, the file's inode, what the rows had a save ago, seconds to sinter's digits,
old reports, and a trailing zero that marked a fetch. `analyze` guessed again, in Python. Eighteen bugs were fixed by adding such rules, and four known issues
remained, each of which dropped, doubled or refused shots. Their entries all end alike: nothing in the file tells the two cases apart. So the file had to say more.

Speed isn't the point here. A save runs on a thread of its own.

## Where the owner goes

| Option | Verdict |
|---|---|
| In `json_metadata` or `strong_id` | sinter then refuses the rows, or no longer adds them up. |
| A column of its own | `sinter combine` drops it. |
| A second file for others' rows | Users append to the file that they plot. |
| `custom_counts["run:TAG"] = shots`, with the run's random tag | sinter sums such keys, so they outlive appending, combining and copying. But a colleague's older and newer copies in one file look like two gains of one run. The first two releases' runs have no tag. |
| One label for a whole directory | The simplest for jobs. But it misses two directories that share only a later run's noise. |
| **`custom_counts["run:SEED.NUMBER:FROM-TO"] = shots`** | Chosen. |

Each part of that ends a case of its own:

- *Seed and number* fix a run's noise, so equal labels mean "can't be added", for a copy and for a second sweep with the same `seed` alike. Bare files never showed the latter.
  Every release's `run.json` has both, so copies of an old directory get the same labels wherever they are migrated. A seed still repeats a row's `custom_counts`.
- *The range* tells a gain from a copy, in someone else's rows too.
- *The value* repeats the range's length, and exceeds it once sinter has added a row to its own copy.

## The rule

`tallies.json` alone says what the directory's runs have counted, and the file alone what others have added. `listing_of` is a pure function of the two. Sweeps, fetches and
`analyze` all call it. Our own rows are only a view, and are written again whenever they aren't right.

A combined row must be split, and its label gives only our shots, not our errors or bins. Labelling each count would double a row with gaps. So the tallies keep one more
count for each run: the one that was last listed. A row that was combined with any older count can't be split. It is set aside with a warning, as is everything else in doubt.

## Appending

A save rewrote the file in place, under a lease that made `tar` fail once in 40,000 tries. Now a running sweep only appends. A row for each save would be 3,400 for each point in
eight hours, so it appends when the run has grown older by a tenth. By the same arithmetic that is about 100 rows. Growth by a tenth of each point's shots was the first plan, but
it leaves a finished point short until the end, and has the file read at nearly every save.

With a hundred rows for each point, reading the file took 1.6 s of CPU for 1,000 points (29 MB). For 10,000 it took 16 s and 1.5 GB of memory (287 MB). So a running sweep
also merges once that would save 16 MiB, which takes over 500 points in a night.

The cost: after `kill -9`, `stats.csv` lacks up to an eleventh of the run until the next one. Its rates are right, and `analyze` reads the tallies.

The lease stays, for the merge at a run's start and end, and for repairs. We had hoped to delete it, but [a rename loses rows](../bugs/sweeps/bug-tar_copies_a_running_sweep.md), and without any rewrite a damaged row
would stay for good. Where a repair gets no lease, the file is replaced and the old one keeps what its writer adds later. The sweep says so.

## Wrong guesses

- *"Shots without a label are others'."* `sinter combine --strip_custom_counts` makes ours look like that, and they would be doubled. So would a row that a crash cut just before its last field,
  which is still a valid row. Such shots no longer count, and a test cuts an appended row at every byte.
- *"Write the tallies first, as always."* For the migration that is wrong: after a crash, the old rows would look stripped. It labels the rows first, and does no harm a second time.
- *"Our reader takes what sinter's does."* Of 30,000 rows with random damage, it kept 44 that sinter refused, such as `-NaN` and a byte order mark in the metadata. Now it keeps none.
  It sets aside 1% that sinter would read, such as numbers padded with tabs, or a line break inside a field.
- *"A warning in Python reaches the user."* `seamgrid analyze` dropped the standard error of a run that succeeded.

## Earlier releases

Nothing says which of their runs counted what, so a point's own shots go under the first run, which every copy has. Its rows are found once, by their counts: the first few, or one alone.
A larger row that 843e18f would have taken for a sum may as well have replaced ours, so it is set aside. `tallies.json` goes to version 3, since an earlier release would take the labels off.

A bare file of an earlier release can't be told from a copy. `analyze` used to add it unless it matched some earlier count, and now refuses it beside any other source of its point. That costs
its owner one `sinter combine`, where the other mistake cost a wrong interval. Rows of sinter's own tasks were still compared by their counts and seconds, and are now [refused alike](../bugs/results/bug-a_shared_row_counts_once.md).

## What no label can show

A stripped or earlier copy of a sweep's rows may be appended beside its labelled ones. 0.4.0 set it aside if it had the shots, errors, discards and seconds of one run, of all up to one, or of a save of the latest, alone or summed with others' rows.
For that the tallies kept those four numbers for about a hundred saves, or 3 KB for each point.

A copy from the middle of an older run, or one that was combined with shots that the file lacked, still counted as others' shots. No such rule can end that:
any bare row with at least our shots and errors is the sum of ours and some possible row, and is also a possible independent row. So [bare rows no longer count](../bugs/results/bug-a_bare_row_with_unseen_shots_counts_ours_once.md), and the comparison is gone.
