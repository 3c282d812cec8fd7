# Rows appended during a save were dropped

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** 19 of 2,000 rows that another program appended beside a running sweep were gone.

**Cause:** A save read `stats.csv`, and later renamed a new file over it.

**Fix:** The file keeps its inode (`stats_file.cc`). It is rewritten in place under a write lease, with the old and the new text
saved aside first, or appended to if no lease is granted.

**Test:** `Out.LosesNoRowOfAProgramThatFoundTheFileBeforeASave`, `Out.MendsARewriteThatWasCutShortAtAnyByte`.

**Cost:** A save syncs up to four more times. A crash inside the write can tear the file for other programs until the next run;
`analyze` reads it whole. Where no lease is granted, each save adds a row for each point that gained shots. A reader waits for the
rewrite, and for up to 45 s if the sweep is suspended just then. A colleague's file that can't be written is still replaced, once.

**What was weighed:** Holding a lease through the rename doesn't help: a program that waits for the lease has already found the
old inode.
