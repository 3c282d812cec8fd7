# A reopened consumer joined its predecessor's pieces into a long correction

**Found by:** a model that wrote none of the code, testing the clients. It came with [corrections in pieces](../units/bug-a_long_whole_shot_crashes_no_node.md), after 0.2.0.

**How it showed:** While 30 MB were on their way at 100 Mbit/s, the same client opened the consumer again. Python's `read` then said "malformed rounds", and C++ would have got the damaged bytes as edges.

**Cause:** Each consumer numbered its subscriptions from 1, so the pieces still on the connection passed for the new one's. So did a late `Declined`.

**Fix:** The numbers come from one counter for all that share the connections.

**Test:** `CoreTest.AReopenedConsumerJoinsNoPieceOfItsPredecessors`.

**Cost:** A byte or two in each message of a subscription, once a client has made over a hundred.
