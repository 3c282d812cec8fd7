# `analyze` counted rows twice that a sweep had taken in

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed, and why:** Copies were found by comparing counts. But a sweep sums the rows that it takes in, and their source
rewrites its row as it goes on, so nothing equal was left.

**Fix:** A sweep's directory with others' shots of a point is refused beside a source that they may have come from.

**Test:** `test_an_added_row_is_refused_after_its_sweep_went_on`, seen failing without the fix.

**Cost:** It also refuses some that are independent, and says how to add those up.

**What failed:** A tester still got a row counted twice by sorting it above the sweep's own. Only a lone row now passes for the sweep's
(`test_a_row_above_a_sweeps_own_is_refused_after_its_sweep_went_on`, seen failing without that).
