# A program that resumes under a dead check's noise gets other edges than in 0.3.0: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to dead checks.

**How it shows:** 0.3.0 runs a program `with_noise` of a dead check. Resumed by this release with that noise, 38 of its next 100 shots get other edges than 0.3.0 would have given. The rounds that 0.3.0 stored keep theirs.

**Cause:** Resuming with noise sets it anew, and [new noise with a dead check is matched](bug-a_programs_dead_check_costs_no_distance.md). So it also needs upgraded nodes.

**What was weighed:** Only notes of unread rounds say which noise was in use, so a run would have to fetch its side streams' models to know. It would then keep union-find for that noise, which made four to six times the errors.
No correction that was given changes, and a window may change its model at any batch. So we kept the better edges, and built nothing.

The script is in `tests/bugs/open`.
