# A logged point without a clock loses an outage's seconds

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

**How it showed, and why:** Two of three nodes were away for 30 s. The point whose generator went on stopped at its first time,
with 1.9 million shots beside 11.3 million for its twins. The missed time is added only when a stream starts, in
`JobStream::start`.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is expected to fail.

**Cost:** None known.
