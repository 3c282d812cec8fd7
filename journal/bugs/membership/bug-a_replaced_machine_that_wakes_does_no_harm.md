# An old machine that woke removed its successor from etcd

**Found by:** a model that wrote none of the code, testing the leads that others had left.

**How it showed, and why:** Both have one id and address, so the old one took the new member for its own, found that it couldn't start it, and removed it.

Its script failed for its finder and then passed, with nothing changed. There the old machine's own name leads to the successor. If its etcd, which ends at once, was
still alive at the supervisor's first look, the successor's answer counted as its own, so the start hadn't failed. It then restarted etcd every 1.6 s for ever, and removed
nothing. A machine that finds itself under its own name, as Debian's do, has no such luck, and removed the member at once.

**Fix:** Reports carry a random number for the node's run. Whenever etcd isn't at rest, or heartbeats are missing, a node has another ask who answers at its address. If that is
another run, the node ends with an error. Asking its own address would be simpler, but fails on just those machines.

**Test:** `test_a_machine_that_wakes_beside_its_successor_ends`.

**Cost:** Two more requests every 2 s while something is amiss. While the successor is down, nobody can tell, and the old machine may remove its member. The successor then
joins again.
