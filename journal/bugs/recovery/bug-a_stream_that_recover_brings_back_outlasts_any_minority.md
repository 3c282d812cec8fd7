# A stream that `recover` brought back stayed on the old machines

**Found by** a model that wrote none of the code, testing restores.

**How it showed.** After a backup of three nodes, a stream was deleted and two machines were added. The three were restored, and `recover` brought the stream back on those alone. With two of them down it stopped, in a cluster of five without `replicas`.

**Cause.** `recover` [gave the streams](../upgrades/bug-a_restored_stream_outlasts_any_minority_of_a_grown_cluster.md) only to machines that its catalog lacked. Here the newest copy had all five, and the stream came from older ones.

**Fix.** A member that lacks a stream which the newest copy lacks too counts as added, unless it is drained or its disk is full.

**What failed.** The first version passed over a member that was away, so the operator wasn't told to add it. `recover_names_every_member_that_lacks_a_stream_which_it_brings_back` shows that.

**Tests:** `recover_gives_every_member_a_stream_that_it_brings_back`. The script of this name gives a write a time limit, so it is in `tests/bugs/timed/fixed`.

**Cost:** `recover` waits for those moves.
