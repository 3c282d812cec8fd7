# `recover` raised the cluster's version past a member that wasn't upgraded

**Found by:** a model that wrote none of the code, testing upgrades and restores.

**How it showed, and why:** That member returned as `failing`. The rebuilt catalog always took the program's version, though only the nodes that answered had been checked.

**Fix:** It takes the highest version of any copy, which then rises as usual.

**Test:** `Rebuild.KeepsTheHighestVersionOfAnyCopy` and `test_recover_shuts_out_no_member_that_has_yet_to_be_upgraded`.

**Cost:** None.
