# Clocks that went back stalled a job for as long as an earlier outage

**Found by:** a model that wrote none of the code, testing jobs' clocks.

**How it showed, and why:** After a power loss that set all wall clocks back, a run was taken to be as old as the time for which
it had been led. That leaves out outages, but its streams had caught up past them, and so waited. The counts were true.

**Fix:** A clocked stream's cursor gives a least age too, less one shot, which a stream that stops may finish early.

**Test:** `test_clocks_that_go_back_stall_no_stream_for_an_earlier_outage`, seen failing without the fix.

**Cost:** A little arithmetic for each stream at each of a generator's polls.
