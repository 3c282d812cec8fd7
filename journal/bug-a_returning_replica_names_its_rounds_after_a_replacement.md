# A late replica drops lost rounds if its peers can't all witness: not fixed

**Found by:** a model that wrote none of the code, testing returning nodes.

**How it showed, and why:** It sets its rounds aside only if a quorum of the present placement is known to have gone back. A peer
that was replaced, or is down, doesn't count. A replica that was only paused dropped them in 2 of 3 runs, for a cause that isn't
known. `recover` names the stream later, except after a replacement.

**Fix:** None landed. The attempt remembered the placement at which a log was last checked. Once a replica had missed a resumption
and knew that one holder went back, it counted silent holders too. That passed the scripts for a replaced peer and for peers that
are down, but the paused replica's still failed 3 of 10 runs. And seeds 70, 1020 and 3277 of the log's simulator then reported a
loss that never was. They weren't traced.

**Test:** This script, `a_returning_replica_names_its_rounds_while_two_peers_are_down.py` and
`a_paused_replica_names_rounds_that_were_read_past.py`, in `tests/bugs/open`.

**Cost:** None.

**Left open:** Two untested guesses. `learn_resumption` may give the paused replica the other history's number from early gossip.
And outside a recovery, `LeftOut` compares a copy only up to its saved commit point, so it might drop an acknowledged tail:
`LeftOutCopy.CompletesAStreamThatWentBackWithoutIt` failed so in an early form of the attempt, and never without it.
