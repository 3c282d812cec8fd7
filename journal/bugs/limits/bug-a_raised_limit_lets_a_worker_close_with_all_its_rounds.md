# A worker's `close` dropped its last rounds though the limit had been raised

**Found by:** a model that wrote none of the code, testing producers at their limits. 0.3.0 passes its script.

**How it showed:** A worker with an endless shot was told to have its limit raised. After that, `flush` and `close` succeeded, and 23,998 of its 24,000 rounds were saved. The two had never been acknowledged.

**Cause:** Our own fix, by which a worker asks for room before it takes a call. A hopeless answer marked the producer as abandoned, so that a seal wouldn't add the rounds that an endless shot holds back. Only a later append cleared that.

**Fix:** That case now takes the ordinary path. A seal offers the held rounds, and drops them only if the nodes still say that they can't fit. `close` then throws, as for any producer.

**Test:** `test_held_rounds_are_dropped_only_by_a_seal_that_has_no_room`. Six of its eight cases failed without the fix; the other two are the seals that must drop.

**Cost:** After such a refusal, `flush`, `seal` and `close` ask the nodes again.
