# A greedy user raises the others' lag

**Found by:** reading. The manual said that such a user delays only themselves, and a measurement on another page contradicted it.

**How it showed, and why:** On three nodes of one unit, a modest user's p99 lag went from 20 to 38 ms and from 22 to 31 ms beside a colleague who asked for everything. In a third run the
machine's own noise hid it. In the cluster's simulator, whose units never interrupt a window, the worst lag went from about 30 ms to 40 or 50, and to as much as 120 just after the colleague began.
The modest user still got all that she asked for in every simulated run.

The units' queue keeps its part, as `SchedulerTest.AHogWithManyStreamsDelaysNobodyElse` shows. But any user may put 15 ms of work for each unit ahead of the others, since
greed can't be told from a burst until then. And the users share a node's thread, its links, and the one journal whose syncs acknowledge everyone's rounds.

**Fix:** None. Without the allowance, the busiest honest user pays alone for each pause of the machine, which [was measured](scheduler.md#shares) at 225 ms in place of 37.
No scheduling removes the rest: while the greedy user gets any share of a disk or a link, another's round can arrive just behind theirs.
It could be made smaller by queueing appends by user too, which wasn't tried.

**Test:** Its script, which is expected to fail, and can pass on a noisy machine.
