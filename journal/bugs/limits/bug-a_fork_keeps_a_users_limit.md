# `recover` silently dropped a `user limit` of a fork's shorter side

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A user's limit was lowered from 100 streams to 7. Two nodes resumed from earlier backups, and outran the intact one. After `recover` the limit was 100. It merged
users' keys and revocations from every copy, but took their limits from the newest alone.

**Fix:** A user's record counts the changes to its limits, and of a fork's two sides `recover` keeps the one with more. That is right whenever only one side changed them. It names each user whose
limits differ, since both sides may have, or a node of 0.2.0, which counts nothing.

**Test:** `Rebuild.KeepsTheLimitsOfTheSideOfAForkThatChangedThem`, which fails without the count, and without the merge.

**Cost:** A field is appended to a user's record.

**Left open at first:** A node that returned only after the recovery brought no limits back. [Dates](bug-a_late_node_brings_a_users_limit_back.md) have since replaced the count, and its test.
