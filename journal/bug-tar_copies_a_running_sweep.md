# `tar` can miss a running sweep's `stats.csv`

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** The lease under which the file is rewritten makes an `open` with `O_NONBLOCK` fail. `tar` says so and
exits 2, in 16 of 1,492 tries.

**Fix:** Only in part. The lease is now held for each write alone, and not while the disk syncs. Of such openings beside a sweep that saves every second,
2 of 87,873 failed, where 585 of 85,758 had.

**Test:** Its script, which now nearly always passes.

**Cost:** None known.

**Left open:** Each way to do without the lease does worse harm.

| Way | Harm |
|---|---|
| Renaming a new file into place, under a lease that lets readers pass | A writer that has just looked up the name loses its rows, silently. |
| Overwriting rows of a fixed width | A reader can get one save's shots with another's errors. |
| Only appending while the sweep runs | A running or killed sweep has thousands of rows for each point. |
