# Tests went with the mechanisms that they covered

**Found by:** a model that wrote none of the code, reading the history.

**How it showed, and why:** Three rewrites dropped tests whose subject may have outlived them. Each was read against today's code. None that came back found a fault.

| Dropped test | Today |
|---|---|
| `CancelsAGridWhoseRepeatFindsNoRoom` | Back as `SchedulerTest.CancelsAGridWhoseRetryFindsNoRoom`, with today's 250 ms. It also requires that the healthy units are freed, and that the window ends. |
| `LeavesToOneKernelAWindowThatMayBeTooLargeForIt` | Back as `GridTest.LeavesToOneUnitAWindowThatIsTooLargeForTheKernel`. |
| `LeavesALoneStreamWhereItIs` | Back in `Balance`, for a light, a heavy and an overloading stream. |
| `LearnsALongRoundTrip` | Reversed on purpose by `ClusterViewTest.ANodeThatIsFarAwayStaysALastResort`: one suspicion in all, and the node is never down. |
| `ANodeWhoseStreamsWereLateGetsNoOthersForAWhile` | Clients no longer list late streams. `RouteTest.LeavesANodeThatFallsBehindForOneThatIsCurrent` and `RepeatedBlameLastsLonger` cover what replaced that. |
| The budget for grids | There is none. `APoolCutsOnlyAsManyWindowsAsItCanKeepUpWith` requires its aim: every window ends within 20 ms, however slow grids are. |
| Rehearsals | Units rehearse nothing, so there is nothing to test. |

**Cost:** None known.
