# `machine replace` waits beside a dead machine

**Found by:** a model that wrote none of the code, recording a cluster under faults. 0.2.0 has it too.

**How it shows, and why:** Of three machines one is dead, and a live one is replaced. The new one serves within seconds, but the command waits "for the others to be healthy enough" until it times out.
It asks whether the old one is safe to stop, which wants three of the four voters that there are meanwhile. Nothing is lost, and the command ends once the dead machine is back.

**Fix:** A machine that leaves keeps running until etcd has removed it, so the command now asks for a majority of the voters who remain: two of three. That changes the answer only for four nodes, or two.
etcd's quorum doesn't rest on this wait, since the node that removes a member checks for itself that the others are a quorum.

**Test:** `test_replace_ends_beside_a_dead_machine`, in `tests/cluster/test_racks.py`.
