# The fault runner asked less of jobs

**Found by:** a model that wrote none of the code, reading the history.

**How it showed, and why:** No fault killed all generators, since the runner took five victims for the loss of a majority and raised a false alarm. The quick set's
point without a clock stopped at 10,000 errors, before most faults, since a busy machine could starve the one of 200,000 past the runner's 120 s.

**Fix:** `kill-generators:5` is back, in the quick set too, and every stream must go on through it. The point has its 200,000 errors again. The full set gives the job 120 s to end, as before.
The quick set gives it ten times that, for twenty times the errors. Waiting for as long as it made progress was tried, and judged looser.

**Test:** `tests/test_promises.py`.

**Cost:** About 40 CPU seconds in the quick set.
