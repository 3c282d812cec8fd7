# A logged point without a clock lost an outage's seconds

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

**How it showed, and why:** Two of three nodes were away for 30 s. The point whose generator went on stopped at its first time,
with 1.9 million shots beside 11.3 million for its twins. The time in which the run wasn't led was added only when a stream started.

**Fix:** A stream without a rate keeps its own time, in the cursor's `clocked_seconds`. That runs while its replicas acknowledge
rounds, deliver corrections or save a cursor, and a successor goes on from it. So a move, a pause and the absence of its own replicas
are made up too. The script then gave 5.7 to 6.9 million shots for the three.

**Test:** `OwnTime.*` in `job_stream.test.cc`. `JobStream.WithoutARateItGetsTheTimeThatItsRunHasMissed` now takes the time from the cursor.

**Cost:** Such a stream saves a cursor each second while it is idle. An outage still takes up to 2 s of its time.

**What lost:** going by the time led throughout. A stream that no lead reaches would never stop, and one whose own replicas are away would still lose.

**Checked later:** `OwnTime.*` against six changes to `JobStream` that each undo a part of the fix. Each change fails a test, and each test fails for some change.
