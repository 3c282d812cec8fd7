# `seal` just after a limit was raised still dropped the shot

**Found by:** a model that wrote none of the code, testing the fixes to the clients.

**How it showed:** A producer was told that its shot can't fit, and the limit was raised. A `seal` in the next moment dropped the unacknowledged rounds,
and `close` and `flush` raised the old error.

**Cause:** The producer went by the nodes' last refusal, which stays until they next answer. One replica's word was enough, too.

**Fix:** Once the user has been told, those calls first have each replica read the catalog. Then the writer forgets its refusals, and believes only answers to a new pass.
A shot is hopeless only while the replicas that say so leave no majority without them.

**Wrong guess:** That a fresh probe would do. Nodes follow the catalog up to 0.2 s behind `user limit`, so a fresh answer may still go by the old limit.

**Test:** `HopelessShot.*`, and `test_a_raised_limit_saves_the_shot_that_did_not_fit`, which no longer waits before it closes.
Each of six parts of the fix was taken out in turn. Only the new pass went unnoticed, so `IsNotSoByRefusalsThatWereUnderWay` was added. Each test now fails for at least one.

**Cost:** Such a call took 0.01 s, and 3.2 s beside a paused replica. Other calls make one more check in the client.

**Its limit:** An `append` or `offer` in that moment may still raise the old error. It then takes nothing, and can be repeated.
