# Thin entries: a majority gets the bytes, and the rest only marks

## The problem

On five separate machines at the big night's load, the node, the client and the network took about 2.9 of each machine's 8 cores, and decoding 2.3.
That network costs CPU by the byte. A bare prototype spent 1.66 cores on five copies, and 1.16 on three. The promise asks only for a majority.

An earlier try, [resting the last replicas](../measurements/log-traffic.md), left them with nothing. To wake one, it had to copy all that was unread before it could vote.
A log's marks are tiny, and a replica that has them can take the next entry at once. So the others get *thin* entries, which have all but the bytes.

## Which entries may be thin

| Option | New safety rules | Verdict |
|---|---|---|
| One shared log for a machine's streams, with gaps | Fifteen, in the table below | Rejected on paper. |
| Any entry may be thin. All replicas get each append at once, and three with its bytes. | Four. Votes count bytes and not marks. Recovery takes the union of a majority's bytes, and cuts at the first entry that nobody had. | It passed Spin without damage, moves or cursors. But it changes what a vote and a promise mean. It also needs a way to add bytes in the middle of a tail, and has five messages for each batch. |
| **Only a committed entry may be thin.** | Three, and none is in Paxos | Chosen. |

In the chosen design, the replicas without bytes are Paxos's learners. They hear of an entry after a majority has synced it. So every uncommitted entry has its bytes, and votes, promises and recovery are what they were.
Marks can also wait, and go several in one message. To cover a late holder, the writer sends one ordinary append, with the waiting marks and then the whole tail.

Its price is that two of five replicas are up to 50 ms behind. After a writer dies with its machine, one of them must copy those few entries before the heir has a majority.

The rules:

1. **A thin entry is committed.** A replica takes no other.
2. **A replica wins its vote back only with all unreleased bytes.** It can't know which it had. The voters that lack an entry's bytes are thus always a minority, so every majority of voters can give them.
3. **A move ends only once a majority of the new list has all unreleased bytes.**

`spec/thin.pml` has these, with a lost disk, a move, a cursor and a damaged copy, and five planted bugs.

## The shared log's fifteen holes, for this design

| Case | Here |
|---|---|
| 1. Commit | By stream, as before. |
| 2. Trimming | Logs have no gaps, and a thin entry is trimmed like any other. Only a release makes bytes needless. A replica's own cursor doesn't, since a majority may never save it: Spin finds that loss. |
| 3. Damage | Recovery never cuts for lack of bytes. An unreadable copy stays a holder's, and is mended only from bytes that match its hash. A thin entry's record ties its hash to the one before, so replay can check the chain across a missing frame. A batch has three copies to lose, and not five. |
| 4. Moves, drains | Rule 3. The writer holds back the end of the move, and not its commits. Making replicas withhold their votes, as they do for a missing model, would have been one line, but would stall each stream that is shed. |
| 5. Wipes, rollbacks | Rule 2, after every start, since any disk may be an old one. The bytes come from any peers, and incarnations void earlier votes as before. |
| 6. Late hedges | A hedge is an append, with its epoch, token and marks. |
| 7. Power loss | Tails are whole and bounded as before. Any majority of intact disks has a holder of each entry. |
| 8. Cursors | A cursor needs its rounds committed, and marks do for that. The writer sends waiting marks before each cursor. |
| 9. Idle replicas | They hear the writer as often as shared commits had them do. A reader on a thin replica, such as an heir's, fetches the bytes from where it starts. The writer sends all later ones there. |
| 10. Successive failures, `recover` | By rule 2 a wiped holder is a holder again before it counts as serving. Replicas also fill when a peer is absent. If all holders lose their disks, the stream is in doubt. `recover` then drops the rounds up to the last that nobody has, and the job runs that stream again. Cutting the log's end instead would have made a second history. |
| 11. Shedding, large cells | Holders are chosen by stream, from its own replicas. |
| 12. Other sizes | The protocol takes any majority. Jobs use it from five replicas up, since two copies of three leave none for a lost disk and a bad block together. |
| 13. Full disks | The journal and its reserve are unchanged. Filling stops when copying does, unless the stream needs that replica's vote. A full holder is late, and is covered. |
| 14. Quotas | A thin entry is charged its whole size, so bounds mean what they did, and filling passes none. |
| 15. Upgrades | Writers go thin only at cluster version 6. An older program would find that a thin entry fails its hash, on the wire and on the disk, so it can't take one for an empty batch. Nodes take thin entries only for jobs' streams, which users can't write. |

## Who holds, and when to hedge

The holders are the decoding node and two others, by a hash of the stream and the node. If the oldest uncommitted batch has waited 1.5 times the median commit, plus 4 ms, every replica gets it.
The majority that answers first then holds the stream for 4 s.

Rejected on paper: to add one replica for each late holder takes two waits when a holder and a spare die together. To mark late holders, and fall back to full copies when too few are left, would give full copies whenever the writer itself is paused.
The wait has no ceiling, or an overloaded cluster would hedge every batch just when it can least afford to.

**A wrong guess:** that the winners of a race would do as holders. The reader gets the bytes anyway, so each race that it lost left four copies. In the log's simulator, whose disks stall in 2% of their writes, that made 3.93 copies of each batch.
A reader now takes its place back with the first commit that it is part of, which gives 3.31.

**Another:** that races alone would keep a stalling machine out. On five separate machines, with one stopped for 40 ms of every 100 and another host noisy, 250 to 320 of 400 streams were late in every second. Full copies were late only for the first two.
The likely cause is that the stopping machine wins the races that fall in its good 60 ms. So a client's writers now share a memory of about 2 s (`Punctuality`). A node whose share of late answers is over twice the best node's, plus 4%, holds nothing. If fewer than a majority are left, all get the bytes.
The simulator didn't reproduce that failure, and shows little gain: with two machines stalling, 9.2% of corrections took over 30 ms with the memory and 10.7% without, on builds some commits apart. Its disks' stalls dominate, since calm runs have 8 to 9%. A test that expected thin entries to match full copies there (0.6%) failed, and wasn't kept.

## What it gains and costs

One cell of the big night on five separate 8-core machines with noisy hosts, one run each, before `Punctuality`. Cores are a machine's mean:

| `job_copies` | Cores in all | The node | The network and the rest | Median / p99 lag, ms |
|---|---|---|---|---|
| `"all"` | 4.09 | 0.72 | 1.12 | 21 / 40 |
| `"majority"` | 3.79 | 0.59 | 0.91 | 24 / 61 |

Five local nodes with TLS, on four busy cores. A job with one machine's part of the big night (124 streams) at a fifth of its rates, 14 s of each run, in turn. Units are left out.

| `job_copies` | MB/s saved, by all nodes | MB/s from clients | Nodes' cores | Generators' cores |
|---|---|---|---|---|
| `"all"` | 29.1, 29.0 | 33.3, 33.1 | 1.50, 1.46 | 1.15, 1.24 |
| `"majority"` | 18.6, 18.8 | 22.2, 22.4 | 1.36, 1.34 | 1.17, 1.30 |
| `"all"`, one node stopped for 40 ms of every 100 | 29.0 | 33.2 | 1.31 | 1.03 |
| `"majority"`, the same | 17.8, of which that node saved 0.4 | 21.3 | 1.02 | 0.91 |

So the bytes fall to 0.64, against a floor of 0.6. With 620 streams, which overloaded those cores, they fell to 0.68 and 0.71, and the CPU was the same. Loopback's bytes are nearly free, so the CPU says little about separate machines.
That machine was too busy to compare lags: the p99 was 136 and 140 ms with full copies, and 377 and 191 with thin entries, but 112 and 36 with the stopping node.

The cluster's simulator shows the price in lag (`sim/thin.test.cc`: 30 streams, machines 3 ms apart, one seed). Median / p99 / worst, in ms:

| | Full copies | Thin entries |
|---|---|---|
| Calm, but 2% of writes take up to 30 ms | 15 / 19 / 28 | 17 / 37 / 42 |
| One machine is stopped for 40 ms of every 100 | 15 / 26 / 35 | 17 / 38 / 44 |
| Two lose power at once | 17 / 53 / 188 | 18 / 53 / 225 |

Five copies hide any two stalls for nothing. With three, each stall of a holder costs the hedge's wait. So it is a real trade-off, and both stay, behind `job_copies`.

## What checking found

- Spin passed every case at once. The largest, run once each: a move with two entries, 4.9 million states, and a move with a lost disk, 3.6 million. A move, a lost disk and two entries together weren't tried.
- The simulator's first 400 seeds passed too, and proved little. Its nodes read every stream, and a reader fetches the bytes, so 96% of the batches were on all disks. Most nodes now don't read while faults last.
- The planted bug in moves first took 749 seeds to find. The replicas still filled, long before the periodic look at the disks. With the filling dropped too, and a look as each move ends, it takes 7.
- Taking each of the three rules out of the product fails a test in `thin_entries.test.cc`. Without rule 2, 24 random seeds still passed, so the directed tests are what guards it.
- `saved` in a node's report first stopped at the first thin entry. `status` would then have waited for ever for every thin replica.
- Rule 2 could deadlock. After a power loss on disks with under 128 MiB free, thin replicas waited for room to fill, which only a consumer could make, and it waited for their votes. A replica whose vote is needed may now use that room.
- A tester found that a stream stayed thin after the cluster shrank to three machines. The writer now goes by its present replicas.
- An heir asked one peer at a time for bytes, and waited out each dead one. It now asks all at once. The worst lag after two power losses was 309 ms before and 229 after, for one seed, and small changes move it as much.
- Of 10,000 seeds of the log's simulator, none lost a round or stalled. Two, 10677 and 18363, ended with a node reporting a loss that never was. [Both are traced and fixed](../bugs/recovery/bug-a_returning_replica_reports_no_false_loss.md), and neither came from thin entries. Before `Punctuality`, 600 seeds with unseen rollbacks and 600 stories of the whole cluster passed too.
