# A returning replica dropped its rounds without setting them aside

**Found by:** a model that wrote none of the code, testing restores and upgrades.

**How it showed, and why:** While one replica was away, the others went back to old copies unnoticed, took other rounds, and were read
past its end. It returned and copied their log, which left no mark to compare. It set its journal aside only if it had missed a
recovery, and never under an operator's order.

**Fix:** A whole replica that skips past its own rounds also sets them aside under an order, or if a quorum says in its first answers
that its disks have gone back. Until it has those answers, gossip doesn't make it fetch from a peer that was read past it.

The first version covered only the second case. With three replicas the peers usually lose their votes, and the order comes first.

**Test:** `Simulation.NamesTheRoundsOfAReplicaWhosePeersWentBackUnnoticed`.

**Cost:** A restarted replica that is far behind begins to copy a round trip later. `recover` may set aside a journal that only lagged.
A peer says that its disk went back only until its etcd is current, which left [another bug](bug-a_second_returning_node_names_rounds_that_were_read_past.md).
