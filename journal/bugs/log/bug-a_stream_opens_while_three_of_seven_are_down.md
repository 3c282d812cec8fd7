# Three of seven machines can stall the catalog

**Found by:** reading. The promise covers any minority of machines, and the catalog has at most five voters.

**How it showed, and why:** On seven nodes, three voters were killed together. A stream that was open still had its rounds acknowledged. Opening another failed with "etcd has no quorum that this node can reach".
With one voter and the two other machines killed, the stream opened and a job ran to its end.

Another node takes the place of a voter that stays away, but that change needs a quorum too. So voters that go one at a time are replaced, and three at once are not.
Until one returns, no stream opens, and no job starts, ends or counts unlogged points.

**What failed first:** Every machine votes, by raising `kMaxVoters` to 15. Each row is one run.

| Case | Result |
|---|---|
| Seven new nodes, and three killed | A stream opened after 0.4 s, and a job ran to its end. |
| Seven nodes of 0.2.0, upgraded one by one, and then three killed | The voters grew from five to seven, with the same result. |
| Nine nodes of 0.2.0 | The new `status` found no voter safe to stop, since it wanted five of nine to be left. The upgrade can't go on as the manual says. |
| Seven nodes in mid-upgrade, with three of their five voters paused | `recover` offered to rebuild the catalog. It took four for a quorum, so its guard let the three pass. Had they only been cut off, the catalog would have forked. |
| `control_test` and `sim_test` | Four and two tests failed. Four of the six are about the bound or spare voters by name. We didn't look into the others. |

The cause of both faults is that a quorum is worked out from the number of machines, which holds only while all agree on the number of voters. `safe_to_stop` could use etcd's own list, and we didn't build that.
But `recover`, and the rule that exactly a quorum resumes after a power loss, act when etcd doesn't answer, and a node that has restarted has no list. It would have to be saved, and an old disk would bring an old one.

**Fix:** The catalog holds the number of voters, `most_voters`, from cluster version 5 on. Without `replicas`, there are as many as undrained nodes, if those are 7 to 15. The catalog then outlasts whatever the streams do.
With `replicas`, streams have at most five copies, and five voters match that. A change of `replicas` counts only once every undrained member's cluster file has it, and voters that are left over leave one by one.

| The first try's obstacle | Now |
|---|---|
| In mid-upgrade, programs disagreed on the quorum. | The number can't change until all nodes are upgraded. |
| A node that has restarted has no list of voters. | Its copy of the catalog has the number beside the members, and it takes both from the latest copy that any node reports. |
| `recover`'s guard took four for a quorum. | It still assumes three, the least that a quorum can be. |
| Five racks survive two only with five voters. | That is promised only with `replicas`. We had wrongly taken it to rule out any other number. |

The first version failed on 16 simulated nodes: those past the tenth called themselves serving for one step before they joined. They now wait.
It also [let drained machines vote](../membership/bug-drained_machines_that_are_off_cost_the_catalog_no_slack.md).

**Cost:** On such clusters every node runs an etcd, with 25 to 40 MiB of writes in memory and [1.6 to 9% of a core](../../decisions/cells.md#results), and each change waits for most nodes' disks.
Spare voters used to let the catalog outlive a majority that failed one at a time, and now it stops with the streams. `machine remove` of an earlier release waits in vain for etcd to have five members.

**Left open:** Past 16 machines without `replicas`, eight voters are a minority. With `replicas` three are, as are [three of a stream's copies](../../decisions/any-minority.md). With a hundred voters, each change would wait for 51 disks.

**Tests:** `Voters.OutlastAnyMinorityWithoutReplicas`, `Voters.GrowAndShrinkWithTheCluster` and `Voters.FollowReplicasOnceEveryNodeHasRestartedWithIt`.
The script waited for exactly five voters before its fault. Its copy in `tests/bugs/replaced` waits for at least five.
