# `recover` timed out on nearly full disks

**Found by:** a model that wrote none of the code, testing the operator's tools.

[The entry on `machine replace`](../membership/bug-a_cluster_with_full_disks_can_get_larger_machines.md) has the cause, the fix and the cost. The script is in `tests/bugs/fixed`.
