# A node that slept through the replacement of all others never rejoined

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** It asked only the members of its own catalog and of the file with which it had started. None was left.

**Fix:** Without a quorum, it also asks the unknown machines whose heartbeats it gets. Their answers only tell it who the members are, and only if their catalog is a later one of its own cluster.

**Not chosen:** Reading the cluster file again, which needs an operator to have handed it to a machine that was away.

**Test:** `Members.ANodeThatSleptThroughTheReplacementOfAllOthersRejoins`.

**Cost:** None. It takes their control ports to follow their addresses, as `machine add` sets them.
