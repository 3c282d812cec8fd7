# `analyze` didn't say which row was damaged

**Found by** a model that wrote none of the code, trying faults that sinter's users had reported.

**How it showed.** One torn row of 200 gave Python's exception and no line. More errors than shots gave only `AssertionError()`. A sweep's own warning had the line of the first such row, but no cause.

**Cause.** There were two readers: sinter's for plain files, and ours for directories.

**Fix.** Ours reads both, and says what is wrong with a row. Plain files are refused, since a fit without the row would pass for the whole file's. A message names up to three rows, and counts the rest.
Rows of one `strong_id` that disagree, and labels that overlap, are named by their lines too. Files that were joined with their headers are now read.

**Cost.** A field of over 128 KiB is refused, as sinter refuses it, unless it is only long with labels.

**Tests.** `test_damaged_rows.py`, and `Out.NamesTheLineOfEachRowThatItLeavesOut`.
