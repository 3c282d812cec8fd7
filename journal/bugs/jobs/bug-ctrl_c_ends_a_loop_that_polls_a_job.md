# Calls on jobs swallowed SIGINT

**Found by:** a model that wrote none of the code, testing clients.

**How it showed:** A loop on `job.state()` went on after 22 of 24 signals to its process.

**Cause:** The interrupt was raised again only if the program failed. That suits a sweep, but a short command ends well.

**Fix:** It is always raised, with a note of what the command printed, so that a job which was just submitted is named. Only a sweep turns it into a
warning, now also if it comes while the plots are drawn.

**Test:** `tests/sweep/test_collect_identity.py`: `test_ctrl_c_in_a_call_that_ends_well_is_raised`.

**Cost:** None.
