# `tar` can miss a running sweep's `stats.csv`

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** The lease under which the file is rewritten makes an `open` with `O_NONBLOCK` fail. `tar` says so and
exits 2, in 16 of 1,492 tries.

**Fix:** Only in part. The lease is now held for each write alone, and not while the disk syncs. Of such openings beside a sweep that saves every second,
2 of 87,873 failed, where 585 of 85,758 had.

**Test:** Its script, which is expected to fail. It has each `tar` copy the file 5,000 times, since with one copy it nearly always passed.

**Cost:** None known.

**Why no fix keeps the other promises:** There are three. The file has one row for each point, with its last saved counts. Rows that others append are kept. And no reader gets a torn row.
The first means that a save replaces bytes, either in the same inode or by another.

- *In the same inode,* readers must be kept out, since they take no lock, and may read a row in two calls. Without privileges, only a write lease does that, and it fails
  every open with `O_NONBLOCK`. A read lease lets those pass, but isn't granted while anyone has the file open for writing, the sweep included.
- *With another inode,* a writer that has looked up the name and not yet opened the file ends up in the old one. No lease sees it then, and it may wait there for any time.

We tried the second in a prototype: take a read lease, rename, wait until the old file can be leased again, and carry over what it has gained. Beside three appenders it lost
none of 428,596 rows in 60,656 saves. With the appenders at the lowest priority on a busy machine, it carried over 788 of 1,216,440 rows, and lost one without a sign. A writer that
keeps the old file open until after the sweep, as `sinter collect` may, would lose all its rows.

Only appending while the sweep runs gives up the first promise, with thousands of rows for each point, and still needs the lease at the end.
So the failure that remains is the one that is reported and loses nothing.

**Since then:** [labels on the shots](../../decisions/whose-shots.md) ended this, and its test is in `tests/results/test_stats_rows.py`.
