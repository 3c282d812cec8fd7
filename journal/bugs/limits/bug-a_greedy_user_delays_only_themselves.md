# A greedy user raises the others' lag

**Found by:** reading. The manual said that such a user delays only themselves, and a measurement on another page contradicted it.

**How it showed, and why:** On three nodes of one unit, a modest user's p99 lag went from 20 to 38 ms and from 22 to 31 ms beside a colleague who asked for everything. In a third run the
machine's own noise hid it. In the cluster's simulator, whose units never interrupt a window, the worst lag went from about 30 ms to 40 or 50, and to as much as 120 just after the colleague began.
The modest user still got all that she asked for in every simulated run.

The units' queue keeps its part, as `SchedulerTest.AHogWithManyStreamsDelaysNobodyElse` shows. But any user may put 15 ms of work for each unit ahead of the others, since
greed can't be told from a burst until then. And the users share a node's thread, its links, and the one journal whose syncs acknowledge everyone's rounds.

**Which cause counts:** We ran six simulated seeds, with six modest streams on three nodes of one unit, and a colleague who opens forty.

| The modest user's p99 | Alone | In the colleague's first second | In the next two |
|---|---|---|---|
| As it is | 17 to 25 ms | 60 to 66 ms | 17 to 25 ms |
| With no allowance for the colleague | The same | 38 to 42 ms | 16 to 22 ms |

So there the scheduler costs her only a spike at the start, and the allowance is about half of that. Later the colleague's waiting work alone passes the allowance.
Denying it to a user whose work already waits changed nothing, on the one seed that we tried.

On real nodes we also put the colleague on a second cluster on the same machine. These are her median and p99 in ms, in three runs each, on a machine with more work than cores:

| Journals | Alone | Colleague on another cluster | On hers |
|---|---|---|---|
| On a disk | 7.5/10, 9.1/66, 9.3/15 | 8.0/20, 9.3/19, 9.3/20 | 10.9/28, 11.4/26, 16.1/52 |
| In memory | 8.9/19, 8.0/13, 7.4/10 | 9.5/28, 8.2/13, 9.3/17 | 7.9/19, 8.3/18, 9.5/30 |

Sharing a cluster raised her median only on a disk, which pointed to the shared journal. A quiet machine didn't bear that out. There her p99 was 8.4 to 9.7 ms alone, and beside the colleague:

| Case | Journals on a disk | In memory |
|---|---|---|
| An allowance of 15 ms for each unit, as it is | 12.5, 11.8, 12.4 | 13.4, 12.2, 13.4 |
| Of 3 ms | 14.3, 13.0, 12.7 | 13.4, 12.9, 13.2 |
| None for a user whose work waits | 13.4, 12.9, 12.4 | Not run |
| The colleague has no clock, so none of his windows goes ahead of hers | 14.8, 13.5, 13.4 | Not run |
| The colleague is on another cluster on the same machine | 12.3, 12.1, 12.4 | Not run |

So the colleague costs her 2 to 5 ms, and neither change to the allowance takes that away, nor does doing without the disk. He costs her nearly as much from a cluster that shares
only the machine. That is already over a quarter of her usual 9.5 ms, so no rule within a cluster can be expected to pass the script.

With threads ranked and early corrections, two runs on 32 quiet cores took her p99 from 8.3 to 11.8 ms, and from 8.5 to 10.6. So the script failed once and just passed once. Her median didn't rise.
All of the rise was in her acknowledgements, whose p99 went from 2.2 to 5.6 and from 2.4 to 4.5 ms. That points at the shared loop and journal, and not at the units.

**Fix:** None. Without the allowance, the busiest honest user pays alone for each pause of the machine, which [was measured](../../decisions/scheduler.md#shares) at 225 ms in place of 37.
No scheduling removes the rest: while the greedy user gets any share of a disk or a link, another's round can arrive just behind theirs.
Queueing appends by user too wasn't tried: it would change the path that saves every round.

**Test:** Its script, which is expected to fail, and can pass on a noisy machine. It can also fail for the machine's sake alone: a colleague on another cluster took her past its limit in four of those six runs.
