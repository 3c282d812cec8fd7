# `machine replace` waits beside a dead machine

**Found by:** a model that wrote none of the code, recording a cluster under faults. 0.2.0 has it too.

**How it shows, and why:** Of three machines one is dead, and a live one is replaced. The new one serves within seconds, but the command waits "for the others to be healthy enough" until it times out.
It asks whether the old one is safe to stop, which wants three of the four voters that there are meanwhile. Nothing is lost, and the command ends once the dead machine is back.

**Open.** No fix was built. It would need a rule for removals that differs from `safe_to_stop`, and a mistake in that could cost etcd its quorum.

**Test:** `tests/bugs/open/replace_ends_beside_a_dead_machine.py`, expected to fail.
