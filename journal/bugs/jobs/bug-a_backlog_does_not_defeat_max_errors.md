# Streams that caught up passed `max_errors` by their whole backlog

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

**How it showed, and why:** After two of three nodes were away for 90 s, a point had 14,065 errors for a limit of 1,500. The lead's counts
are seconds old, and the streams sent all that had fallen due before the next came.

**Fix:** Each generator may make half of its streams' part of the missing errors, and then starts no shot until the lead has counted them. A
stream sends only so far ahead of its corrections. One that keeps up with its clock goes on as before. A generator that hears no lead asks the other
nodes for the counts, and waits after 15 s without any, unless it has all of the point's streams. The same run then gave 1,558.

**Test:** `test_a_backlog_does_not_defeat_max_errors`, which had 34,168 errors for 500, `test_a_generator_that_no_lead_reaches_hears_of_max_errors`,
`ErrorShare.*` and `JobStream.ABacklogPassesMaxErrorsByLittle`.

**Cost:** A backlog that holds the limit takes some tens of seconds to reach it. Streams with `max_errors` wait while no node near them hears a lead,
and catch up later.

**A wrong guess:** that whole parts add up to what is missing. One generator can be counted, and get a new part, while the others use their old ones.
