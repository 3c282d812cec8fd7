# `status` called a node `serving` that had never had a stream's rounds

**Fixed.** `recover` lost nothing. The rounds were only on the two disks that were wiped, though `status` had said that the third node held all that it should.

## What was seen

`test_recover_brings_back_what_one_disk_holds[empty]` hung once, under the load of all suites. It writes the stream `late`, waits until every node is `serving`,
stops them, wipes nodes 0 and 1, and runs `recover`. Afterwards `late` was open and had no rounds, so its consumer waited. 227 plain repeats passed.

## The cause

A producer needs two answers of three. Node 2 was a little late, and the producer had closed and left before it got through. A replica that has missed a writer altogether can't know
what it lacks until a peer's gossip says so, and copies it after 300 to 450 ms. Each node judged its own health, and so node 2 said `serving`. The logs show that it was stopped about 300 ms after the write.

Pausing node 2 for the 30 ms of that write gave the same end in four runs of four: three nodes `serving`, and after `recover` an open `late` with no rounds.
`recover` did name it among the streams that may have lost rounds. But an operator who waits for `serving` before giving up disks was misled.

A node's own word had three more holes of the kind. A new stream had 5 s of grace, any other could be 1 s behind, and entries counted before they were synced.

## The cure

**A `serving` node has on its disk every entry that was acknowledged before `status` was asked for, as far as healthy nodes show it.** Only the asker sees all replicas, so `gather_status` judges that.
Each report gives a stream's entries that are taken, committed and synced. The goal is the highest commit point, or the end that a majority has, since a writer may leave before it sends its commit.
Entries are counted and not rounds, because a seal or a close has none. A copy without its model counts as empty.

While streams are written, every node lacks something that another has just shown. So those that fall short are asked again, against the same goal, for as long as they had to answer and at most 5 s.
Only then are they `catching_up`. Under load `status` therefore takes 0.1 s more, or longer, and asks twice.

| Other option | Why not |
|---|---|
| Make the test wait for node 2's rounds | The manual promised what the test assumed. |
| End the grace, and the second of lag | A node that has heard of no round still finds nothing amiss. Busy nodes would never be healthy. |
| Repair sooner, or have `close` wait for every replica | The first only narrows the gap. The second makes a producer wait for a dead node. |
| Compare the reports once | Under load, almost every node would be `catching_up`. |

Cursors aren't compared. One that a node has missed reaches it by gossip within seconds, and its loss only repeats corrections. A node of an earlier release is taken at its word.
So is each node in its own `/metrics`. And while another replica is unhealthy, a tail that only one healthy node shows isn't owed until it is committed: it may as well have been refused, and would then be owed for good.

## Wrong guesses

- That the wiped nodes had become voters without node 2's copy. `Rejoin::suffices` needs every replica's answer before it accepts losses, and `advance` copies the best log first.
  In 30,000 simulated recoveries from one disk that had the rounds, amid crashes and cuts, no node served without them. With only a majority's answers required, 122 of 200 failed.
- That `Placer::adopt` had a stale `recovered_until`. The node sets it before it places any stream of that catalog.
- That node 2's short loss of its peers during the recovery mattered. The forced runs end the same without it. The search began at `recover`, when the fault lay before the wipe.

`test_a_node_that_missed_a_writer_serves_only_once_its_disk_has_the_rounds` forces the pause, and `OwedEntries.*` test the rule. The first test is unchanged.
