# An old machine that wakes removes its successor from etcd

**Found by:** a model that wrote none of the code, testing the leads that others had left.

**How it showed, and why:** Both have one id and address, so the old one takes the new member for its own. It failed 3 of 3 for
its finder, and not when it was run again.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is a race.

**Cost:** None known.
