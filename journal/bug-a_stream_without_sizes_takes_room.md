# An opening can pass its user's limits beside a new stream without sizes: not fixed

**Found by:** a model that wrote none of the code, reviewing the tests that [the last fix to racing openings](bug-tiny_streams_that_race_a_large_one_keep_within_a_users_limit.md) replaced.

**How it showed:** Two unit tests failed when their old cases were put back. It wasn't tried on real nodes.

**Cause:** A job's streams have no sizes in their records, and nor have those that release 0.2.0 opens. A plan counts such a stream as one of the opener's own size, though it may be far
larger. A node counts nothing for it until it has read its model. Before that fix, both waited for the model when the user was near a limit.

A node does count the room that a job is promised. So once all nodes are upgraded, the opening must have been judged before its node saw the job's run begin. Release 0.2.0 had no check of racing openings.

**Fix:** None was tried. A plan could send the opening back to be judged again, whenever a newer stream of its user has no sizes.

**Test:** `PlansBesideAStreamWithoutSizes.CreateNoStreamNearItsLimitBesideANewOneOfAnotherModel` and `HeldStreamsTest.ANewStreamWithoutSizesTakesRoomWhileItsModelIsStillSought`.
Both are expected to fail.
