# A stream that no lead reached ignored `max_errors`

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

**How it showed, and why:** 1,591 errors for a limit of 300, on the small side of a partition. Only the lead told a generator of errors, even its own.

**Fix:** A generator also adds up the whole tallies of the streams that it has had, and goes by the larger count. That counts no shot twice.

**Test:** `test_a_stream_meets_max_errors_without_a_lead`.

**Cost:** None known.

**What lost:** stopping such streams until a lead speaks. Their clocks went on, so they sent all that they had missed at once, for 1,608 errors. [A later fix](bug-a_backlog_does_not_defeat_max_errors.md)
paces streams that catch up, and so can hold them.
