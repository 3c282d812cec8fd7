# A dropped history's promise ended the kept one's clients

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it shows:** Most disks go back, and a producer and a consumer open on them. The intact node returns, and `recover` runs. If clients had opened more often in that node's history,
both are told that a newer one has opened the stream. They lose nothing that was acknowledged, and can open it again.

**Cause:** Generations go back with the disks, so the returning replica's promises are the greatest, and its peers take them when they rejoin.

**Fix:** A replica notes the resumption under which a client opened. When it is found old, and meets a replica that never knew that resumption, it sees whose log `recover` would keep.
If its own, its owners' generations leap by 2²⁰. That is as if they had opened more often, which the protocol already handles, and nobody heeds a lost replica without an operator.
A client that is left so far behind is disowned, and so hears of its loss and not of a newer client. If the other log would be kept, the replica forgets its own producer. So does any replica that gives up a history under `recover`.

That also stops [producers of 0.2.0](bug-a_producer_goes_on_from_no_other_history.md), which compare no marks.

**Not chosen:** Lowering the returning replica's promises. They would spread to whoever got the order first. Nor does a voter leap: after a mere power loss, that could bring back a client that was rightly fenced.

**Tests:** `KeptHistory.*`, and the script.

**Cost:** Two integers in a stream's saved state. A stream's generations last for about 4,000 such recoveries.

**Limit:** Old disks that nobody finds old, or that have since rejoined through other voters, take the returning promise as before.
