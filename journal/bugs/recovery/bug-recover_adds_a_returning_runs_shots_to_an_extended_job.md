# An extension hid the result that `recover` brought back

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A result holds the counts of all runs so far, and only the last is read. So when `recover` gave the first run its 138 million shots back, the job still
had the 0.67 million of its extension. An extension that was running had read the smaller result at its start, and ended in the same way
(`a_running_extension_keeps_the_result_that_recover_brought_back`).

**Fix:** A result also has its own run's counts, and a hash of the results that it was added to. If those have changed, whoever reads it adds its own counts to the new ones.
The runs' noise is independent, so the sum is a true count. Having `recover` write new results would have missed the run that was under way.

**Test:** `ExtendedJob.*`. The two whose names start with `Counts` fail without the fix.

**Cost:** A result has two more fields. The sum may pass a stop rule that the extension met with the smaller result. An extension that a node of 0.2.0 ended isn't added anew.
