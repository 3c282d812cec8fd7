# Three of seven machines can stall the catalog

**Found by:** reading. The promise covers any minority of machines, and the catalog has at most five voters.

**How it showed, and why:** On seven nodes, three voters were killed together. A stream that was open still had its rounds acknowledged. Opening another failed with "etcd has no quorum that this node can reach".
With one voter and the two other machines killed, the stream opened and a job ran to its end.

Another node takes the place of a voter that stays away, but that change needs a quorum too. So voters that go one at a time are replaced, and three at once are not.
Until one returns, no stream opens, and no job starts, ends or counts unlogged points.

**Fix:** None, and none was built. We saw no small and safe one.

- To outlast any minority, nearly every machine must vote. Seven voters would only move the bound to nine machines. With a hundred, each change of the catalog would go to all, and wait for 51 disks.
- The number of voters also enters the rules of membership, `recover` and `safe_to_stop`. During an upgrade, nodes of 0.2.0 would want five while the others wanted more.
- The two voters that are left can't safely go on by themselves: the three may only be cut off, and still changing the catalog.

**Test:** Its script, which is expected to fail. Its control passes.
