# Commands succeeded though their output was lost

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** With standard output on a full disk, `analyze`, `job show` and others left an empty file and status 0.
Nothing checked the last flush.

**Fix:** `main` checks it, for every command.

**Test:** `test_an_analysis_that_cant_be_printed_fails`, seen failing without the fix.

**Cost:** None.

**What failed:** The first fix also failed a good sweep whose terminal had closed, as a tester and `test_a_terminal_that_stalls_or_closes_stops_nothing` showed.
A reader that has gone is now no error.
