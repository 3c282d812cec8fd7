# `sweep --check` passed workloads that the cluster refuses

**Found by:** a model that wrote none of the code, testing the clients and the command line.

**How it showed, and why:** In three ways. It took a revoked certificate's rejection for an outage. It never compared the streams' windows with the bounds on unread
bytes. And it took any entry with a stop rule to end at its start, so a later stream failed in mid-run on the limit of streams.

**Fix:** A node's own refusal fails the check. The windows are compared with the bounds of a stream, a user and a node. An entry lasts until its point's clocks
can have made the shots that its rules need.

**Test:** `test_check_refuses_a_revoked_user_and_not_a_cluster_that_is_down`, `test_check_compares_the_windows_with_the_users_room` and
`test_check_counts_streams_that_their_clock_keeps_open`, seen failing without the fix.

**Cost:** The check doesn't know the shots that `--out` has, so it may refuse a run near the limit of streams that only adds a few. A sweep on its own nodes makes the same check.
It can't know when `max_errors` will be met, and takes the earliest time.
