# `machine replace` returned before its machine could vote

**Found by:** a model that wrote none of the code, testing the promises with a recorded history.

**How it showed, and why:** It waited until etcd had at most five members, which is true while the old machine is one of them.

**Fix:** It waits until no serving node lists the old machine among the voters, and as many vote as can.

**Test:** `test_replace_returns_with_all_voters_and_can_be_run_again`.

**Cost:** The command takes some seconds longer.

**Left open:** The cluster's simulator still waits by itself for a removed machine to leave etcd.
