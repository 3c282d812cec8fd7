# The control plane

Figures are from one shared 32-core machine, with other work running (load 20 to 45), etcd 3.4.23 and loopback.

## Starting etcd

The design study lost 50 of 50 acknowledged writes to a member that voted with an old or empty disk. At first every restart was
therefore treated alike: remove the member, wipe, join as a learner, be promoted. [That spread damage](catalog-disks.md), so now only
old or damaged data goes that way. The decision is `MembershipRules`, a state machine without input or output; `EtcdSupervisor` looks
and acts for it.

| Question | Chosen | Rejected |
|---|---|---|
| Founding | The first node founds a cluster of one once *all* founders say that they are blank, and the rest join by the rejoin path. `up` takes about 1 s for 3 nodes and 1.3 s for 25. | etcd's static bootstrap is a second path, in which a wiped founder can vote. A *majority* of blank disks isn't enough: one never started, one was wiped, and the absent one has the data. |
| Resuming after all lost power | A majority must say directly that they have had no quorum for 3 s, or since they started. Then exactly a quorum resumes, the freshest by their copies of the catalog. All with data resume after 10 s if that fails. | Resuming everyone: an old disk and a lagging member can outvote the only current one. With exactly a quorum, the leader needs every vote. |
| etcd's own check on changes of membership | Off. The rules remove a voter that might be alive only if the other serving voters are a majority of what remains. | On, it adds no member while any voter is away. |

The price is that a rejoining node leaves the others with one voter fewer for about a second, and `status` says so.

### What testing found

- **A paused voter blocks every join.** I had assumed that with etcd's check off, an absent voter no longer mattered, and
  tests with killed members agreed. Random faults on real processes hung at the first pause beside a restart. A stack dump
  showed the learner in `getVersion`, which has no read timeout. Now a learner that hasn't started after 4 s removes a voter
  that isn't serving, and starts again.
- **Two joins at once cost 2 s**, the client's timeout, apparently because etcd leaves the second change unanswered.
  Nodes now take turns, 300 ms apart. Two rejoining at once still took 2.5 s in about a quarter of the rounds.
- **A slow learner would have been stopped as a stuck voter** just after its promotion, for ever. This was found by reading,
  while chasing a drift from 0.6 to 2 s over 40 rounds of faults. I blamed the replay of old membership changes, but after 61
  added and removed members a rejoin took 0.4 s, so that is unproven; the machine's load also rose.

`SEAMGRID_CATALOG_FAULTS=40 pytest -s tests/cluster/test_catalog_faults.py` then passed: 40 rounds, each with two of five nodes killed,
wiped, rolled back, bit-flipped or paused, some followed by a full restart, and none of 80 writes lost. Rejoining took 0.5 to
3.2 s, or 8 to 10.4 s beside a paused voter. The nodes carried no rounds in that run.

## The catalog is watched, and changed by plans

At first each node polled one key every 400 ms, and asked for the keys changed since. That needs no history, but etcd scans every key
to answer. Each change also copied the catalog twice, each placement counted every stream, and each creation had etcd read all its
user's streams. Opening was quadratic: a 5 s sweep of 20,000 streams took 696 s on six cores.

Now a watch gives the changes, and they are applied to an indexed copy. After compaction or a broken watch, a node reads the whole
catalog. The user's streams are read only near their limit. These went in together, so their shares are unknown. A log of changes in keys
of our own would need no streaming client, but doubles each write, and older nodes wouldn't keep it; we didn't build it.

A request is a *plan*: a function from the current catalog to the writes still missing. It is run again after each commit until
it wants nothing. That one loop gives idempotence, retry after a lost answer or a conflict, batching of up to 128 writes, and
changes larger than a transaction.

| `control_perf`, one run each | Polling and copying | Now |
|---|---|---|
| Create one stream, five nodes, with few or 2,000 streams | 13 or 28 ms | 13.5 or 13.6 ms |
| The same with 16,000 | | 12.2 ms |
| Create 1,000 at once, through five nodes | 112 to 153 ms | 144 to 195 ms |
| Create 16,000 through three nodes, and delete them | | 2.4 s and 3.2 s |

The columns are from different days. Deleting took 6.5 s while every deletion raised one count and rested on its tombstone, so that the nodes'
transactions conflicted. Each node now has a count of its own, and tombstones are written blind.

A whole sweep of 16,000 streams for 3 s, on three local nodes, took 44 s on a host with a load of 47: 11 s to open, and about 22 s to delete,
before that last change. With a load over 170 it took 94 and 111 s, most of it before the first deletion. The goal is 30 s.

Nodes discard a stream's rounds when it is absent from a catalog that is new enough, so absence is dangerous. Every record has a
checksum, and each deletion raises a count in the same transaction. A stream that vanishes without it makes the node keep its
last catalog and distrust its etcd. At cluster version 1 the same record names the latest deletions, for nodes that poll.

## Idle nodes

Every node surveyed every other each 3 s, with a new thread and TLS handshake for each. Now a node at rest only reads etcd, and a voter
asks the other voters' etcds whether they have a leader, all on connections that stay open. It surveys only when something is amiss.

| Percent of a core for each idle node, with TLS; both versions side by side for 12 s | 5 nodes, before | after | 25 nodes, before | after |
|---|---|---|---|---|
| The node's threads other than its loop | 3.2 | 0.4 | 17.9 | 0.3 |
| etcd | 5.7 | 4.8 | 2.1 | 1.1 |
| The node's loop | 1.7 | 2.4 | 3.2 | 5.4 |

The loop's share grew, since the log's heartbeat now goes to every member. It still grows with the cluster. etcd's heartbeat
then went from 50 to 100 ms, with the same election timeout: among five nodes it took 2.9% where the older version took 4.5%.

## Cells

With `replicas` set, a stream's copies used to go to the least loaded nodes, so in time any three failures met in some stream. They now
go to the decoder's cell. Cells follow from the members' ids, so they need no record and no agreement. The decoder is still chosen among all
nodes, which keeps the load as even as before. [Cells](cells.md) has what came next.

## etcd's memory

It was still rising when two soaks ended, and nothing leaked. etcd 3.4 keeps in memory every write since its last snapshot and
5,000 before it, a number that no flag changes (its issue 17098). A soak took longer than it ran to make that many. Three things
made the plateau high: 2,000 writes between snapshots, Go's collector letting the heap double, and our list of 512 earlier
deletions, which every deletion wrote again. They are now 250, a quarter, and 16 for each stream deleted, from 32 to 512.
They went in together, so their shares are unknown.

| `control_perf --benchmark_filter=churn`, MiB after so many writes | 1,500 | 4,500 | 7,500 | 10,500 | 15,000 |
|---|---|---|---|---|---|
| One stream a write, before | 36 | 48 | 56 | 55 | 58 |
| after | 16 | 20 | 23 | 24 | 24 |
| Ten streams a write, before | 42 | 62 | 77 | 76 | 80 |
| after | 20 | 30 | 36 | 38 | 40 |

Each is one run, on one core, where the first took 66 s before and 80 s after. The plateau still follows the size of the last
5,000 writes, failed transactions included: by extrapolation about 200 MiB if every one carried 128 streams. Pushing large
writes out with empty ones would lower that, at the price of a sync for each.

## Ports

A test once found a stopped node's port taken, probably by another cluster that drew it meanwhile. A socket can't hold a port
while every node is down, and a file of claims needs cleaning up. So each local cluster draws one of 16 million loopback
addresses. The page stays on 127.0.0.1, where port forwarding expects it, and a node can now do without it.

## Two authorities

etcd accepts any certificate that its authority signed. Rather than rely on matching names, users' certificates come from a second
authority that etcd doesn't know, and can't be used to serve. Revocation is a key id in the catalog, so it needs no lists and
reaches open connections. The administrator's certificate is replaced the same way, but only on a node's word: if the
administrator could do it, so could a thief.

## Leaving root

A node that root starts must work in any directory, also one under `/root` that `nobody` can't walk to. It changes into its
directory first, and afterwards uses its `cwd` and `exe` under `/proc`, which need no permission on the way. Dropping only
capabilities would have left it able to write root's files.

## An opening that comes late

**Problem.** A client repeats an `Open` at another node after 0.2 s, and the first node may act on its copy at any later time. If the
stream had been deleted by then, it came back empty: 29 of 3,340 in the seventh fault check. etcd can't compare against a key that is gone.

| Option | Verdict |
|---|---|
| Deleting waits for the client's own openings | Built first. 0 of 2,785 returned when the opener deleted, but 20 of 1,761 when another client did, and deleting took up to 4.8 s. Removed. |
| A deadline in each `Open` | Needs clocks that agree, and a pause between the check and the commit defeats it. |
| Create only if nothing at all was deleted since | One user's deletions could starve everyone's openings. |
| List the last deleted names in the metadata | The list must forget, and each creation would conflict with each deletion, since both would rest on one key. |
| A key for each deleted name | Grows without bound, or needs a sweeper and a rule for what it has forgotten. |
| A key for each of 256 groups of names (kept) | Bounded, and never forgets. A collision costs one more question. |

Only the first and the last were built. `Open` carries a revision that the client has heard, and creates nothing if its group has had a
deletion since. A client that is still waiting asks again with the newer revision. One that has returned doesn't, and the stream that it
got was alive at or after every revision that it sent, so its deletion bars them all.

The check is needed twice: in the plan, and as a condition of the transaction, for a node that is paused between the two. Taking out the
condition fails one test, and sending no revision fails another.

The keys are `+vacancy/`, beside the others' `/`. A node from before them takes any unknown key under `/` for a damaged stream, and
would distrust its etcd in the middle of an upgrade. **Wrong guess:** that this made the upgrade safe. We hadn't tried one, and the ninth
fault check did. The old node skipped those keys while its saved revision moved past them, so once upgraded it never got them, and took
the gap for damage. The marks are now left out of the saved copy, and read whole at each start, so every restart takes the upgrade's path.

**Cost.** A new client has heard no revision, so on a cluster that has seen many deletions its first opening asks twice. With or
without this change, churn is dear: at 50 to 60 streams opened and deleted a second, five etcds with TLS took 2.8 cores in all, on a busy host.

## Leads about machines

| Lead | What we found |
|---|---|
| `machine replace` and `remove` may lose jobs' files, as new disks did. | No. All 100 finished jobs were still shown after every machine had been replaced or removed and wiped in turn: one run on three machines, and one on six with `replicas = 3`. |
| A node that was away may miss a machine's removal, as it did a job's deletion. | One watch brings every kind of record, so [that fix](../bugs/recovery/bug-a_returning_node_sees_a_deleted_job.md) covers it. We didn't run it. |
| 0.1.0 on a wiped disk may join an upgraded cluster's etcd. | Not in five runs: it waits, as `failing`. But it answers clients, and in at least one run it refused an opening, naming both versions of the rules. |
| A client with a stale host name may count a replaced machine's votes. | That machine [now ends](../bugs/membership/bug-a_replaced_machine_that_wakes_does_no_harm.md) once its successor answers. We didn't try such a client while the successor is down. |

## Openings that race for a user's room

A node judges a user's room for a new stream as of its own copy. The stream's record has the sizes of its windows and its model, so the plan subtracts
the streams that have come since. A transaction that takes over 1/128 of a user's limit also writes a tombstone on which all that user's openings depend.
So each transaction that a plan hasn't seen takes at most that share, and the plan lets only as many go first as there are shares left.
A job's submission and a run's start write that tombstone too. A stream that 0.2.0 opened has no sizes, so a node opens no other for its user until it has read its model,
or has searched for it six times in vain.
