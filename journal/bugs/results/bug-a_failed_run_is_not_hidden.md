# A failed run dropped shots that `job show` had listed

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** `job show` reads the streams' cursors, and the lead reads them once a second. A stream that was deleted
between the two took its last counts with it. In a run's first second, that was all of them.

**Fix:** A node remembers each stream as it last showed it to anyone, for as long as the run is active, and gives that for a stream
that has gone. So it never takes a count back.

**Test:** `test_shots_that_were_shown_outlast_their_stream`, which pauses the lead.

**Cost:** One more reference to each stream's cursor on each replica. It is in memory, so if all of those restart before the run has ended,
the deleted stream falls back on the lead's last look.
