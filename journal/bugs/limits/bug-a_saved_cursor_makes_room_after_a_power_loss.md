# A lost release left a read stream full for good

**Found by:** a model that wrote none of the code, testing the core.

**How it showed:** A consumer read a full stream and saved its cursor, and all nodes then stopped. After their restart the producer was refused for ever.

**Cause:** `Release` is sent once, unanswered, and saved only later. Nothing repeated it until the next cursor, which needed more rounds.

**Fix:** A replica whose cursor has been past its release for 5 s recovers the cursor as coordinator, as in a move. That ends with a release.

**Not chosen:** Repeating it from the consumer helps neither dead consumers nor those of earlier releases. Releasing on a majority's gossip would trust
cursors that aren't synced yet.

**Test:** `LostRelease.IsMadeGoodByTheReplicas`.

**Cost:** Two more syncs of such a stream's state. A live consumer reopens once.
