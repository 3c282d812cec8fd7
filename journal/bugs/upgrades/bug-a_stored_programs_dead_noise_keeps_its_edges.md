# A program that resumed under a dead check's noise got other edges than in 0.3.0

**Found by:** a model that wrote none of the code, testing the fixes to dead checks. [One of those](../devices/bug-a_programs_dead_check_costs_no_distance.md) caused it.

**How it showed, and why:** 0.3.0 ran a program `with_noise` of a dead check. Resumed with that noise, 38 of its next 100 shots got other edges, and it didn't open until the nodes were upgraded. Resuming sets the noise anew, and that always took version 6.

**Fix:** If the stream or one of its side streams has the model that an earlier release made of this noise, the run keeps that, as a stream keeps its own.

**Wrong guess:** That a run couldn't know, since only unread rounds name their noise. But a side stream stays until it is reused, and the catalog has its model's id.

**Test:** The script.

**Cost:** Such a run keeps union-find and its errors under that noise, until its side stream is reused. A run's first use of noise with a dead check asks the catalog up to eight more times.
