# An interrupted removal of an older node couldn't be run again

**Found by:** a model that wrote none of the code, testing the machine commands.

**How it showed, and why:** A node of 0.2.0 that joined in mid-upgrade never cleared `is_new`. Once it was draining, `has_never_come`
took it for one that never started, so the drain was skipped and the removal refused. Nothing was lost.

**Fix:** Admitting a node clears the mark, since it has caught up by then. That also keeps such a node, once upgraded, from taking a wiped disk for a new one.
A founder is never admitted, so `has_never_come` also requires that no stream is on the node.

**Test:** `Plans.TakeNoAdmittedMachineForANewOne`, `Plans.TakeNoFounderWithStreamsForOneThatNeverCame`, and `tests/upgrades/test_mid_upgrade.py`, which needs `$SECOND_RELEASE`.

**Cost:** None.
