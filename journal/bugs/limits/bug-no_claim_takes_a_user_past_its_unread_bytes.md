# A client that lied passed its user's bounds

**Found by:** reading. It was a documented limit.

**How it showed, and why:** A replica takes a writer's word that a majority has accepted some rounds, for up to 32 MiB a user and one
message more. That was on top of every bound.

**Fix:** No word takes a stream or its user past their bound on unread bytes, further than the one batch by which an honest client can. The replica
copies such rounds from a peer, if one really has them.

**Tests:** `AdmissionTest.NoClaimTakesAUserOrAStreamPastItsUnreadBytes`. `AUserWhoClaimsEverythingGetsOnlySoFar` required the old overshoot, and now
checks the same allowance against the bound on undecoded rounds.

**Cost:** At the brim of those bounds, a replica that is behind gets its rounds by repair.

**What stays:** A producer's word still passes the bounds on undecoded rounds by 32 MiB. Taking no word at all there makes repair part of every overload, which
[collapsed before](../../decisions/backpressure.md#a-clients-word). Such rounds stay within the bounds on unread bytes, and their decoding within the user's share.
A consumer's word is [now checked](bug-a_consumer_that_hides_its_waiting_meets_the_bound.md).
