# Rows that were added to an older view of `stats.csv` were lost or miscounted

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed:** An editor had the file at 10,000 shots, and saved it with a colleague's row when the sweep was at 40,000. A row of
15,000 shots vanished, and one of 50,000 counted as 20,000. Nothing was said.

**Cause:** Others' shots were the rows' sum less the sweep's tally, whether or not the rows had that tally.

**Fix:** The sweep must find its own tally among a point's rows, by counts and seconds, before it takes the rest in. Otherwise it keeps
the file as `unread-stats.csv`, says so, and writes its own counts.

**Test:** `Out.KeepsAsideRowsThatWereAddedToAnOlderView`, `Out.KeepsAsideRowsThatOnlyHaveOurCounts`.
`Out.TakesInRowsThatAreSortedCombinedOrAppendedAmidASave` guards what must still count.

**Cost:** The user appends those rows again. If another program has the file open just then, it goes on writing to the one set aside.
A point's first row, if it has more than the tally, is still taken to include it, as after `sinter combine`: nothing can tell.

**What failed:** Counts alone don't identify rows. Round numbers of shots with no errors agree by chance.

**Since then:** [labels on the shots](../../decisions/whose-shots.md) ended this, and its test is in `tests/results/test_stats_rows.py`.
