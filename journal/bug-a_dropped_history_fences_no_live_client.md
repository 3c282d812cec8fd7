# A dropped history's promise ends the kept one's clients: not fixed

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it shows:** Most disks go back, and a producer and a consumer open on them. The intact node returns, and `recover` runs. If clients had opened more often in that node's history,
both are told that a newer one has opened the stream. They lose nothing that was acknowledged, and can open it again.

**Cause:** Generations go back with the disks, so the returning replica's promises are the greatest, and its peers take them when they rejoin.

**What was considered,** and not built: dropping the promises of a replica that has missed a resumption. Its promise may be the only one left of a true successor's, and without it a
client that was fenced could write again. Generations don't say which history opened later, and ordering them by the calendar would make fencing depend on clocks.

**Script:** `a_dropped_history_fences_no_live_client`.
