# `tar` can miss a running sweep's `stats.csv`

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** The lease under which the file is rewritten makes an `open` with `O_NONBLOCK` fail. `tar` says so and
exits 2, in 16 of 1,492 tries.

**Fix:** None yet. The lease stays, since without it others' rows are lost silently.

**Test:** Its script, which is expected to fail.

**Cost:** None known.

**Left open:** Appending during a run, and rewriting only at its end, would make it rare.
