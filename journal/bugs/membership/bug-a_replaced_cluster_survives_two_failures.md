# `machine replace` returned before its machine could vote

**Found by:** a model that wrote none of the code, testing the promises with a recorded history.

**How it showed, and why:** It waited until etcd had at most five members, which is true while the old machine is one of them.

**Fix:** It waits until no serving node lists the old machine among the voters, and as many vote as can.

**Test:** `test_replace_returns_with_all_voters_and_can_be_run_again`.

**Cost:** The command takes some seconds longer.

**The first fix had two holes.** The cluster's simulator had waited by a rule of its own. It now uses the command's, and then requires that the machine has left. At its 24th seed the
command returned while no node served, so that none objected. And a removed machine is no longer named among the voters, so only their count showed it, which a spare that was down hid.
The command now needs a serving node's word, and a machine for each of etcd's members: `ClusterStatus.TakesOnlyAVotersWordThatAMachineHasLeftEtcd`.
