# Openings that raced passed `user_streams`

**Found by:** reading. It was a documented limit.

**How it showed, and why:** A transaction checked the user's other streams only within five transactions of the limit. More nodes than that, or one that
was paused before it committed, could each add up to 128.

**Fix:** A revision creates at most 128 streams. So a transaction commits only if no stream was created more revisions after its read than the user's spare
streams allow. Far from the limit it asks that of the nodes' counts of deletions, which every creation now rewrites. Near it, it asks the user's streams.

**Test:** `RealEtcd.OpeningsThatRaceOnManyNodesPassNoLimit`.

**Cost:** One more small write and one more condition in each transaction that creates streams.

**Rejected:** Always asking the user's streams, since etcd reads them all to answer.
