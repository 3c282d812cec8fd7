# A test waited for room that only it could make

**Found by** the whole CI, in which `test_a_sealed_shots_refusal_isnt_the_next_ones` hung once.

**Cause.** After the seal its stream holds 2 MiB unread, at a limit of 1 MiB, and has no reader. The test allowed `flush` to wait for room, but not the `append` before it, which blocks while the cluster refuses rounds.
It was found blocked in that `append`. Why the producer only sometimes knows of the refusal by then wasn't traced.

**Fix.** Both calls run on a thread while the test raises the limit. An error of either still fails it, and the round must still be saved.

**The product doesn't hang.** In 150 runs under load that waited 2.5 s before raising the limit, 7 were blocked in `append` and 143 in `flush`. All went on once it was raised.
