# The fault runner asked less of jobs

**Found by:** a model that wrote none of the code, reading the history.

**How it showed, and why:** No fault killed all generators, since the runner took five victims for the loss of a majority and raised a false alarm. The quick set's
point without a clock stopped at 10,000 errors, before most faults, since a busy machine could starve the one of 200,000 past the runner's 120 s.

**Fix:** `kill-generators:5` is back, in the quick set too, and every stream must go on through it. The point has its 200,000 errors again. The full set gives the job 120 s to end, as before.
The quick set requires the clocked points and 10,000 errors by then, as before. For the other errors it allows 20 minutes, if the count rises within each 120 s.
Waiting for as long as it made progress was tried, and so was the longer limit alone. Each was judged looser.

**Test:** `tests/cluster/test_promises.py`.

**Cost:** About 40 CPU seconds in the quick set.

## What stays as it was

None of these was ever stricter. A model that wrote none of the code checked the reasons.

| Gap | Why |
|---|---|
| A wait is a violation only at 120 s. | On a shared machine a tighter limit would judge the machine. The runner prints each fault's longest wait, and `Simulated/Lag` and `SimulatedJob` bound it in simulated time. |
| No recorded stream is over d=15. | Every shot is compared with the slow reference. Large windows are [compared on real units](../decoding/bug-chains_give_the_kernels_edges.md), but not under the runner's faults. |
| The last window before a seal isn't compared with the reference. | `predict` has no sealed shots. `tests/decode/test_stream_rule.py` compares those windows with the second decoder, without faults. |
| `outside_moves` leaves out the seconds after a move. | That is what the figure is for. The report's top keys cover everything. |
