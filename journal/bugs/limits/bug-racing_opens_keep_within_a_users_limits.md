# Streams that were opened at once passed their user's limits

**Found by:** reading, and then a model that wrote none of the code, testing the clients.

**How it showed:** From a pool of threads, 37 to 57 streams opened where `unread_mib` had room for 15, and 20 to 41 models where `model_mib` had room for 2.

**Cause:** A node checked each opening against the streams that it held. Those on their way through etcd, from it or from other nodes, counted for nothing.

**Fix:** The node works out how many such streams fit, as of its catalog's revision. The catalog's edit counts the user's streams that are newer than that, with the
condition that already guards the limit on streams. If they have taken the room it creates nothing, and the node judges again. A new stream whose
model the node has yet to read counts as one like the wanted one.

**Test:** `UsersRoom.StreamsOpenedAtOnceGetNoMoreThanOneAfterAnother`.

**Cost:** Near a limit, openings that race take further turns through etcd.

**Later:** Counting streams failed for those of different sizes, so [their bytes are counted now](bug-tiny_streams_that_race_a_large_one_keep_within_a_users_limit.md).
