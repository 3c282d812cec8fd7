# A generator without memory stopped unlogged points

**Found by:** a model that wrote none of the code, testing the core under memory limits.

**How it showed, and why:** A generator that could run but not decode returned each lease at once, empty. The dealer took that for
good work, and gave the first node the same range again for ever. A job with `seconds` ended `done` with hardly any shots.

**Fix:** An empty result returns no lease. It stays with that machine until it is late, and then goes to the others first.

**Test:** `RangeDealer.AMachineThatReturnsLeasesUndecodedHoldsUpNoCount`, seen failing without the fix.

**Cost:** None. Each such lease still holds up the count for 5 s.
