# With all disks down to their reserve, `machine replace` and `recover` timed out

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** An earlier fix made such a node `failing`, and those commands wait for healthy ones. But it holds all its data, and votes.

**Fix:** Drains, `recover` and `up` overlook that one trouble. `status` still shows it.
A drain doesn't if its own node is healthy and has streams. At first it did, and another tester's stream was left on two full disks of three.

**Tests:** `a_cluster_with_full_disks_can_get_larger_machines.py` and `recover_ends_though_the_disks_are_nearly_full.py`, in `tests/bugs/fixed`. It costs nothing.
