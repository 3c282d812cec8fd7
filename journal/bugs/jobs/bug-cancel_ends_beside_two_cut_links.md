# A lead whose changes all failed kept the role

**Found by:** two models that wrote none of the code, testing jobs and certificates.

**How it showed, and why:** A lead held the nodes for as long as a majority took its visits. With its links to two replicas of a stream cut, it could never end a
cancelled run. With an expired certificate, its visits went on over kept connections, and no job started or ended.

**Fix:** A lead whose tasks have failed for 10 s in a row holds nothing, whatever the cause. Once another has taken over, it waits behind all others, or
two that can't would pass the role back and forth.

**Test:** `test_leads_that_cannot_reach_a_streams_replicas_give_way`, and the `Setbacks` tests.

**Cost:** While no lead can do a task, as when most replicas of a cancelled run's stream are down, the role goes round. Each change drops the ranges of shots under way, which are dealt again.
