# Three of seven machines can stall the catalog

**Found by:** reading. The promise covers any minority of machines, and the catalog has at most five voters.

**How it showed, and why:** On seven nodes, three voters were killed together. A stream that was open still had its rounds acknowledged. Opening another failed with "etcd has no quorum that this node can reach".
With one voter and the two other machines killed, the stream opened and a job ran to its end.

Another node takes the place of a voter that stays away, but that change needs a quorum too. So voters that go one at a time are replaced, and three at once are not.
Until one returns, no stream opens, and no job starts, ends or counts unlogged points.

**What we tried:** Every machine votes, by raising `kMaxVoters` to 15. Each row is one run.

| Case | Result |
|---|---|
| Seven new nodes, and three killed | A stream opened after 0.4 s, and a job ran to its end. |
| Seven nodes of 0.2.0, upgraded one by one, and then three killed | The voters grew from five to seven, with the same result. |
| Nine nodes of 0.2.0 | The new `status` found no voter safe to stop, since it wanted five of nine to be left. The upgrade can't go on as the manual says. |
| Seven nodes in mid-upgrade, with three of their five voters paused | `recover` offered to rebuild the catalog. It took four for a quorum, so its guard let the three pass. Had they only been cut off, the catalog would have forked. |
| `control_test` and `sim_test` | Four and two tests failed. Four of the six are about the bound or spare voters by name. We didn't look into the others. |

The cause of both faults is that a quorum is worked out from the number of machines, which holds only while all agree on the number of voters. `safe_to_stop` could use etcd's own list, and we didn't build that.
But `recover`, and the rule that exactly a quorum resumes after a power loss, act when etcd doesn't answer, and a node that has restarted has no list. It would have to be saved, and an old disk would bring an old one.

**Fix:** None. The bug costs only time, and the attempt put at risk the rules that keep data through a power loss or a partition. A fix is possible, with a new cluster version that holds the number of voters.

- To outlast any minority, nearly every machine must vote. Seven voters would only move the bound to nine machines. With a hundred, each change of the catalog would go to all, and wait for 51 disks.
- No rule takes a spare voter out again, which a cluster would need if it went back to five on setting `replicas`.
- The two voters that are left can't safely go on by themselves: the three may only be cut off, and still changing the catalog.

[Quicker replacement](voters.md) has narrowed "at once" to about 15 s, and racks keep three voters from sharing one where there are three racks. No rule for five voters can pass the script itself.
Seven voters could pass a like one, at these costs besides the above:

| Cost | Five voters | Seven |
|---|---|---|
| Disks that sync each change, and that it waits for | 5 and 3 | 7 and 4 |
| Machines that run an etcd, each with 25 to 40 MiB of writes in memory and [1.6 to 9% of a core](cells.md#results) | 5 | 7 |
| Voters in two of six racks, and the most that may fail | 2 and 2 | 3 and 3 |
| Voters in two of five racks | 2, which is survived | Up to 4, which isn't |

The last row is new, and decides it: five racks survive the loss of two only with five voters, so the number would have to depend on the racks as well, and change with them.

**Test:** Its script, which is expected to fail. Its control passes.
