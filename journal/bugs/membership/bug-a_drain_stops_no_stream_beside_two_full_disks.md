# A drain beside two full disks stopped a stream

**Found by:** a model that wrote none of the code, testing the fixes to the operator's tools.

`machine drain` returned at once, since it counted nodes that refuse rounds towards the majority that stays. [Overlooking full disks](bug-a_cluster_with_full_disks_can_get_larger_machines.md) caused it, and that entry has the fix and the cost. The script is in `tests/bugs/fixed`.
