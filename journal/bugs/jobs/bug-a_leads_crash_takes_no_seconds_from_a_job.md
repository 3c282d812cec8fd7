# A lead's crash ended a short job with no shots

**Found by:** a model that wrote none of the code, checking a record of jobs under faults.

**How it showed, and why:** A job of 3 s was `done` with 0 unlogged shots after its lead was killed. A new lead's first step added 3 s
that nobody had led. By reading, there were three more causes. Time counted while no generator had the models. Any progress that a node of
0.2.0 had saved made all time count. And results that waited behind a dead machine's lease were dropped when the time ran out.

**Fix:** Time counts only between two steps at which shots could be dealt. Progress without that time gives it by its `seconds_left`.
At the end, leases that other results wait for are still dealt and counted, for up to 15 s. A lead of 0.2.0 still goes by the wall clock.

**Test:** `test_a_leads_crash_takes_no_seconds_from_a_job`, and `LeasedPoint.AtTheEndOfItsTimeALostLeaseTakesNoOthersWithIt`.
None covers the progress of 0.2.0.

**Cost:** A job with `seconds` ends about a second later.

**Checked later:** that loading takes no time from a job. With 36 models of distance 51 and 2 s, a job counted 2,055 shots both with and without a power loss, after which its first shots took 4 s.
