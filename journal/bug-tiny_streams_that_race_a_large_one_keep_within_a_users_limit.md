# Small streams that race a large one pass their user's limit (fixed in part)

**Found by:** a model that wrote none of the code, testing the fixes.

**How it showed:** One stream that takes most of `unread_mib` was opened at once with 40 small ones. 7 to 9 of those opened beside it, against 5 in turn.

**Cause:** The catalog knows no sizes, so each racing stream counted as one of the opener's own size.

**Fix:** When 128 or fewer streams like the wanted one fit, it isn't created beside a new stream of another model. Its node first reads that model,
and judges again. The script then passed 5 of 5 runs.

**Test:** `Plans.CreateNoStreamNearItsLimitBesideANewOneOfUnknownSize` and `HeldStreamsTest.ANewStreamTakesRoomWhileItsModelIsStillSought`.

**Cost:** So near a limit, a user's openings of different models take turns.

**Still open:** Streams of which over 128 fit are counted as before. In `tiny_streams_that_race_a_large_one_keep_within_a_users_limit`, up to 37 open where 6 should.
By the code, `model_mib` has the same gap. Nothing is lost, and appends are judged by what is really held.

Taking turns at any distance from the limit would close it, but then all of a user's openings through different nodes conflict in etcd, and each model waits
for the one before. The other way is to store sizes in the catalog, with a key that large streams write and tiny ones depend on. That changes a format
that nodes of 0.2.0 rewrite. Neither was tried.
