# Nodes that turned clients away took that for their silence

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** With credentials, a restarted node closes its clients' connections until it has read the catalog. That rule is new since 0.2.0. Its log
votes meanwhile, and counted the time as the writer's silence. After a power loss, two of a stream's three replicas started 75 s before the other three machines, and
sealed a live producer's shot. A temporary stream's time ran out in the same way, and it was deleted 2 s after the catalog's return.

**Fix:** Such a node vouches for 1.5 s of silence at most, which is under the soonest seal, and counts afresh once it lets clients in. Its temporary streams count as used until then.
Saying that it had just heard the writer would be simpler, but would keep the others from recovering a tail for as long as it can't reach etcd.

**Test:** `SilentWriter.ANodeThatTurnsClientsAwayIsNoWitnessForASeal` and both of `test_turned_away_clients.py` fail without the fix.
`SilentWriter.ANodeThatTurnsClientsAwayDelaysNoTailAndNoQuorumsSeal` guards against the simpler one.

**Cost:** After such an outage, a dead producer's shot is sealed `seal_after_s` after the catalog's return.
