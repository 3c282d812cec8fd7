# A `user limit` was lost if its only disk returned after `recover`

**How it showed, and why:** A limit was lowered from 100 streams to 7, and `recover` ran on an older backup. The node that knew better returned, and brought its revocations but not the limit. Limits were merged by
[a count of changes](bug-a_fork_keeps_a_users_limit.md), which could outweigh a limit that the operator had set since.

| Option | Verdict |
|---|---|
| Only name the user | Not built. It needs a report that lasts until an operator has seen it, which is more code than a merge. |
| Let the count leap at each recovery | Not built. It doesn't order the two sides of a fork. |
| One date for a user's limits | Not built. Setting the weight after the recovery would lose the late node's limit on streams. |
| **A date for each limit; the latest wins** | Chosen. It replaces the count, and one merge serves forks and late nodes. |

A date grows whenever its limit changes, so a clock matters only between two histories that both set that limit. Earlier releases drop the dates when they change a user, so a copy from the catalog's own past has no say.

**Tests:** `test_a_late_node_brings_a_users_limit_back`, `Rebuild.ALateCopyBringsBackTheLimitsThatWereNotSetSince` and `Rebuild.KeepsTheLimitThatEitherSideOfAForkSetLast`.

**Cost:** Six integers in a user's record.
