# A replica that returned second named none of the rounds that its peers lost

**Found by:** the first fix's author by reading, and then a model that wrote none of the code, testing restores.

**How it showed, and why:** Most replicas went back unnoticed, and the stream was read past the intact one's end.
[The first fix](bug-a_returning_replica_names_rounds_that_were_read_past.md) asked the peers whether their disks had gone back, but a peer says so only until its
etcd is current. If another returning node had made some of them catch up, the intact replica heard it from no quorum, and skipped its rounds with nothing
set aside. It also showed on five nodes, with two peers put back once more. A replica that had only been cut off never asked at all.

**Fix:** A node keeps for good the stamp at which its disk was last found old, and tells its peers. One that last saw it before that stamp notes so with each replica,
on disk, until that replica's log is seen to be the voters'. A quorum of such notes makes it set its rounds aside before it skips them, or drops a copy that was left out.

That alone raised a false alarm, in 80 of 80 seeds, when the peers lost their disks one at a time and nothing was lost. A second history needs the stream to
go on without enough voters, so each such *resumption* now gets a name, which the replicas pass on. A replica that knows the voters' last one raises no alarm.
A voter that has missed one asks its peers before it skips: without that, 69 of 500 seeds copied from one peer before they had heard of the others' disks.

**Wrong guesses:** That the notes of an old disk could count too: its copy of a stream that had moved away then reported a loss. And that the first test covered a replica that was
cut off: it had agreed with its peers before the cut, and so stopped voting for another reason.

**Tests:** `Simulation.NamesTheRoundsOfAReplicaThatReturnsAfterItsPeersCaughtUp`, and for the false alarm `Simulation.NamesNoStreamWhoseReplicasLostTheirDisksOneAtATime`.

**Cost:** Heartbeats, gossip and a stream's saved state grow by up to 10 bytes, in fields that earlier releases ignore. When a peer is found old, a node saves each stream's state twice more.
A voter that missed a resumption and was read past gives up its vote until it has caught up, and starts to copy one fetch's timeout later.
If a quorum's disks were found old during a node's absence, and the stream also resumed or is from 0.2.0, the node may set aside rounds that weren't lost.

**A feared limit that isn't one:** A replica might learn the resumption in a brief contact with peers that went back, be cut off again, and then report nothing. But it takes
a resumption only from a voter that has its whole log. `BriefContact.WithOldDisksHidesNoLoss` tries contacts of 3 ms to 5 s, one way and both.
