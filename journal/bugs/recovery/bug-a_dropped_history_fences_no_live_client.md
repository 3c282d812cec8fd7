# A dropped history's promise ended the kept one's clients

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it shows:** Most disks go back, and a producer and a consumer open on them. The intact node returns, and `recover` runs. If clients had opened more often in that node's history,
both are told that a newer one has opened the stream. They lose nothing that was acknowledged, and can open it again.

**Cause:** Generations go back with the disks, so the returning replica's promises are the greatest, and its peers take them when they rejoin.

**Fix:** A replica notes the resumption under which a client opened. When it is found old, and all have answered, among them an intact replica that never knew that resumption, it sees whose log `recover` would keep.
If its own, its owners' generations leap by 2²⁰. Only a replica that is behind no other of its own history leaps, and nobody heeds a lost replica without an operator.
A client that is left so far behind is disowned, and so hears of its loss and not of a newer client. If the other log would be kept, the replica forgets its own producer when `recover` runs. So does any replica that then gives up a history.

That also stops [producers of 0.2.0](bug-a_producer_goes_on_from_no_other_history.md), which compare no marks.

**What failed:** At first each replica decided as soon as it met the intact one. A tester had a lagging replica leap past its own history's later clients, which brought back an old cursor.
The same tester showed a longer history and then wiped it, after the producer had been forgotten.

**Not chosen:** Lowering the returning replica's promises. They would spread to whoever got the order first. Nor does a voter leap: after a mere power loss, that could bring back a client that was rightly fenced.

**Tests:** `KeptHistory.*`, the script, and `a_lagging_replica_brings_back_no_fenced_client`.

**Cost:** Two integers in a stream's saved state. A stream's generations last for about 4,000 such recoveries.

Old disks that nobody finds old, or that have since rejoined through other voters, don't leap. There [the returning replica yields](bug-a_late_return_after_a_restore_fences_no_live_client.md).
