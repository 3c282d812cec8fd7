# `recover` deleted the only copy of a stream that had moved

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** A node was replaced in a stream while it was away. The three holders then lost their disks. After `recover` the
stream was empty, and the returned node had dropped its copy.

**Cause:** A node dropped a replica as soon as the catalog placed it elsewhere, and replicas in doubt asked only each other.

**Fix:** `LeftOut` keeps such a copy, without a say, until a quorum of the present ones vote and have committed as much.
`recover` tells the replicas in doubt who has one, and they copy the best. If the holder was still away, it reports the stream in
doubt when it returns. A second `recover` then fills the stream if it is still empty, and else sets the copy aside.

**Test:** `LeftOutCopy.*`, `test_recover_takes_a_stream_from_a_machine_that_it_had_left`.

**Cost:** A moved stream's old copy goes one round trip later, or stays while its replicas have no majority. `NodeReport` and
`AcceptLosses` have one more field.

**What was tried first:** `recover` put the former holder back into the placement. That works only when the catalog is rebuilt,
and only if the holder hasn't yet read it. Letting voters copy from a former holder unasked could replace rounds that were
acknowledged since. Marking the copy lost
on the disk cost its vote if the stream soon moved back, which seed 1445 of the simulator found.
