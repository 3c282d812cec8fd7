# Deleting streams lowered the rounds acknowledged

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** On nine nodes with `replicas = 3`, new clients deleted 24 streams, and the count in `status` fell from 112,800 to 79,900.

**Cause:** The node that deletes a stream adds its own copy's rounds. A client preferred a replica, but only among the nodes to which it had
links, and whether or not that replica lagged.

**Fix:** The client first asks the replicas how many rounds they have, which also makes the links. The fullest of a majority then deletes the stream.

**Test:** `test_deleted_streams_stay_in_the_rounds_acknowledged`.

**Cost:** One more round trip for each deletion, or up to 2 s if most of its replicas are silent.

**Left open:** A stream whose replicas are all away is deleted uncounted. Clients of earlier releases choose as before.
