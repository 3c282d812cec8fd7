# Others' rows didn't count towards a new point's stop rules

**Found by** a model that wrote none of the code, testing sweeps. With 90,000 appended shots of a point that the directory had never run, `max_shots = 100000` ended at 190,000.

**Cause.** Rows were added up only for the points in `tallies.json`, and stop rules were planned before the file was read again.

**Fix.** The tallies keep the sums of all rows, and a point that joins them takes its own. It costs one tally in memory for each foreign id.

**Test.** `Out.ANewPointStartsFromOthersRowsOfIt`.
