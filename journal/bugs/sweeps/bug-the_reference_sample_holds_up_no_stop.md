# The reference's sample held a finished sweep for a minute

**Found by:** a model that wrote none of the code, testing sweeps.

**How it showed, and why:** The end of a run waited for the comparison under way, which grows with the segment.

**Fix:** The reference checks in now and then, and a comparison is dropped half a second after a sweep's end, or a second after
that of a job's stream. Unlogged points compare within their ranges, and were missed at first. Their range is now counted before its comparison, which
is dropped after half a CPU second with nothing else to do, or when a job's run ends.

**Test:** `Checker.GivesUpAComparisonWhenAskedAndCountsNothingOfIt`, the same for `RangeDecoder`, and `test_a_long_comparison_holds_up_no_end`.

**Cost:** A short run of very long whole shots may compare nothing, which its report shows.
