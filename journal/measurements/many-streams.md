# Ten thousand streams in one job

The *big night* has 10,000 streams of 120 users, in 449 entries with 18 models of 75 MB. It is meant for 80 machines, and was run here on local nodes at a small share of its rates.
Unless it says otherwise, each figure is one run on four Xeon cores that all the nodes shared, so times are sums over nodes.

## What was in the way

**A wrong guess:** that the lead, the catalog and the models would stop it. On one node it started in 7.3 s and was cancelled in 1.1, with nothing changed.
On five nodes at a thousandth of the rates it filled all four cores, and decoding took 5% of that. Of about 60 CPU s from `submit` until 2 s after the start:

| Where | CPU s | Mostly |
|---|---|---|
| Nodes' loops | 14.2 | Ten reports a second from each idle consumer to each replica, and what follows from them |
| Nodes' other threads, and `submit` | 13.0 | Models' tables, hashes and copies |
| Generators' loops | 12.7 | Beats with a claim for every stream, 20 times a second |
| Generators' clients and ticks | 11.0 | Those reports, and a look at every stream every 50 ms |
| etcd | 5.9 | 79 transactions, on five members |

So the cost was that of polling streams that do nothing. That was cured in the client and in the beats, which have their own entries. This one is about what grows with the cluster, or with time.

## Roofline of a start

79 transactions in a row, at an estimated 20 to 40 ms each, take 2 to 3 s. A machine's models take about 2 CPU s, on four threads and meanwhile. The head start is 1 s, and `submit` 1 s. So 4 to 5 s is the floor, on any number of machines,
if nothing grows with their number.

## What changed

The figures here are arithmetic, for 80 machines with five replicas. **None of these changes shortened the start on five local nodes** (14.4 s before, 14.0 and 15.3 after most of them), where every node needs every model and the cores were full.

| Change | Before | After |
|---|---|---|
| Nine keepers for each piece of the devices | `submit` sent 41 copies, or 3.1 GB | 5 copies, 375 MB |
| A machine fetches and loads only the devices of its streams | All | Nearly all of the big night's, but at most 25 of the night's 90 |
| A node asks only a stream's replicas for a job's model, and only after 2.5 s | Up to 79 handshakes for each model and try, on its loop, while nobody had it | At most 4 |
| A generator is sent the changes to its streams | All its records at each change, through the node's loop | Those that changed |
| The loop takes in 128 to 256 writes of the catalog a turn | All since the last look at etcd, 200 ms before | |
| A result takes each cursor from one replica | 50,000 whole cursors | 10,000 |
| `job list` and `job wait` read the catalog without its streams | 10,000 records each time | None |
| A change of a user visits that user's streams | All | |

| Question | Chosen | Others | Why |
|---|---|---|---|
| Who knows a stream's room before any node has its model | The plan, checked by whoever loads the device | The lead loads all models first | That puts one machine's whole load before the first transaction. |
| How many keep a piece | Nine, by its hash, spread over racks | A majority of the cluster | Five of nine outlast any failure that a stream or the catalog does, and models can be built again. |
| A stream moves to a generator that lacks its device | It is hidden from the takeover until then | The whole run is unready | That would drop the generator's claims to all its other streams. |
| How an owner sees a job on a page without credentials | A path that only the record's readers can work out | Match Unix users to owners | Most users have no account on a node. |

A report took 40 turns of 256 streams, and `status` gives a node 2 s. So overloaded nodes were all called unreachable. A walk's step now grows with the turn before it.

## Staggered clocks

An entry's streams, up to 50, shared one clock, and so ended every window in the same instant. At the stop all 10,000 ended their last. For a slow stream that one window is over 1% of its rounds, and so its p99.
On three nodes at a thousandth of the rates for 12 s, 20 to 500 streams were late in most seconds, but 3,313 and 5,570 in the last two.

Each stream's clock now starts and stops later, by up to 0.2 ms for each stream of the run and 2 s at most. Its rounds and counts are the same. **This makes the offered load smoother. It makes nothing faster,** so figures with and without it don't compare.
Leaving the last window out of the lag was the other option, and would have hidden a real queue.

A run with the stagger, on the same cores while the host's load was about 70, was far worse: a median lag of 5.5 s, against 30 ms. That didn't recur on 32 quiet EPYC cores, where ca35752 ran in turn with and without the stagger:
`bench/job_start.py --nodes 5 --units 5 --scale 0.01 --seconds 20`, on the big night's 10,000 streams, with no TLS or faults.

| Stagger | From `submit` to the clocks, s | p99 lag, ms | Streams over 50 ms | Cores |
|---|---|---|---|---|
| Off | 5.6, 5.7, 5.6 | 130, 123, 122 | 6,202, 5,343, 5,624 | 13.1, 13.2, 12.9 |
| On | 5.4, 5.7, 5.1 | 23, 26, 24 | 0, 749, 25 | 15.0, 15.2, 14.2 |

So one run of three holds with it, and none without, where most streams are late at the stop. It smooths the load, and makes the service no quicker.

## What was still late

565ca45, on 32 quiet EPYC cores with one disk, fresh seeds, and `SEAMGRID_STALL_MS=15`:

| Nodes, share of the rates | To the clocks, s | p99 lag, ms | Streams over 50 ms | Busiest threads |
|---|---|---|---|---|
| Five, a hundredth, 20 s | 4.9, 4.9, 4.8 | 17, 19, 16 | 18, 364, 0 | Loops 0.5 |
| One, a twentieth, 12 s | 5.2, 4.7, 4.4 | 7,111, 7,733, 971, with refusals | Over 8,000 | The loop 0.98, the pool's 0.8, a client's 0.6 to 0.8 |

One node fails for want of its loop. On five, every late round came in the 2 s of the stop, while all five journals waited 45 to 74 ms for one sync.

The last cursors raise the bytes written only two or three times. The likelier cause is that at the stop all rounds are released, so each journal shrinks, and unlinks what two spare files can't take.
The same follows any backlog, on all of a stream's replicas at once, and a job's end frees its models too. Beside a writer that syncs 64 KB each millisecond, on ext4 with `discard`:

| Five files of 64 MB, three runs | The longest sync, ms |
|---|---|
| Left alone | 7, 5, 6 |
| Unlinked | 49, 70, 80 |
| Each cut by 1 MB every 20 ms | 13, 41, 18 |

`SlowRemover` does the last, at half that pace. More spare files would only move the threshold, and keep the room for good.

With that and all else up to f5b1b1ca, five local nodes held the 10,000 streams in three runs of 20 s, with fresh seeds and staggered clocks. No round was over 32 ms late, and clocks ran 5 s after `submit`. Nodes' longest turns were 13 to 24 ms.
Much else changed too, so that cause is inferred. One overloaded node at 0.004 of the rates did free three segments so, but from 1 s after its stop on.

## The long turns

Three local nodes on four busy cores, each with 10,000 streams of a round a second. Turns of 4 to 10 ms of CPU came about every 75 ms, which is the grain of anti-entropy's timers.
A tick attends to up to an eighth of all streams, and each peer takes in that gossip in one turn. Of the samples in stretches of 4 ms or more, 38% were that tick and 17% peers' messages, against 10 and 8% of all samples.
By the code, only a stream whose batches are over 2 s apart does this, since it saves its state and compares replicas after each. So it should hardly touch the big night at its full rates.
Spreading a grain's streams over its seven ticks should cure it, for more packets. That wasn't built.

## Models once on a disk

A job's model was inside `jobs/`, and again in `models/`. `submit` sent five copies itself, which took 6 s of its 12 on 25 machines.

| Option | Verdict |
|---|---|
| Compress the pieces | zstd gives 3.5 to 4.3 times, but unpacks at 600 MB/s, which is slower than a disk. LZ4 gives 1.9. |
| The store points into the job's pieces | Another stream may come to use that model, and would lose it when the job ends. |
| The generator maps the store's file | A takeover would wait for the disk, and a bad sector would kill it. |
| **A model is a piece, which the store links to** | Both are named by their SHA-256, and either name may go first. |

Three local nodes and the big night's 75 MB of devices, three runs each in turn. One node is killed, and started again with those files out of the page cache.

| | Before | After |
|---|---|---|
| On its disk, MB | 141 | 75 |
| Read on its return, MB | 141 to 142 | 75 to 76 |
| Its generator's peak, MB | 232 to 233 | 128 to 137 |
| CPU s in the first 6 s: the generator | 0.42 to 0.46 | 0.31 to 0.42 |
| The node | 1.55 to 1.64 | 1.49 to 1.63 |

**Wrong guess: that reading and hashing keep a returning node's cores busy.** The largest part is building the kernel's tables. A generator that joins a running job now loads on one thread.
A large piece is sent once, and nodes copy it from each other, four from each at a time. That also spares the lead 41 copies of a result.

## A whole night

By reading: late spells, lists of generators and timelines were bounded already, etcd compacts every 30 s, and the counts of rounds in cursors, progress and `status` have 64 bits. The generator's log was not bounded, and gets a line for each stream that a fault moves.

`bench/soak.py --minutes 6 --faults 3` ran 250 small streams on five nodes of a very busy host, through 18 faults and 18 other jobs. Nothing was wrong, missing or refused in 9.1M rounds.

| Part | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Cores | 1.98 | 1.96 | 1.98 | 1.98 | 1.92 | 2.01 |
| Memory, MB | 1,591 | 1,662 | 1,693 | 1,721 | 1,738 | 1,745 |
| Disk, MB | 1,269 | 2,388 | 2,388 | 2,388 | 2,388 | 2,388 |
| Median of each second's worst lag, ms | 14.8 | 15.1 | 14.6 | 28.0 | 14.5 | 14.0 |

Memory was still rising, though more slowly. Heap profiles of a run of 9 minutes, with 36 faults and 36 other jobs, showed no leak. From its second minute to its last, a generator gained 7 MB, of scratch space and histograms, and a node 12 MB of batches in memory.
But a node's size swung by 40 MB and more, and the profiles caught the scrubs with 12 and 24 MB of fresh memory, into which they read whole files. They now use 128 KB.

The first 90 minutes of a two-hour run of 60c96eb, on three nodes with TLS and 125 streams, gave these medians for each quarter of an hour, in MB. None of these processes was started again.

| Minutes | 15 | 30 | 45 | 60 | 75 | 90 |
|---|---|---|---|---|---|---|
| A node's own memory | 237 | 236 | 256 | 253 | 254 | 249 |
| A generator's | 160 | 171 | 189 | 197 | 183 | 180 |
| An etcd's | 17 | 19 | 22 | 23 | 23 | 23 |
| All on the disk | 1,894 | 1,895 | 1,895 | 1,895 | 1,896 | 1,896 |

The whole run delivered 182M rounds through 36 faults, with nothing wrong, missing or refused. From its second 20 minutes to its last, CPU rose 7%, memory 1% and disk 4%, and the median of each second's worst lag fell from 17 to 14 ms.
**Its p99 lag was 33 s, and its worst 103 s.** In its first ten minutes, generators took streams from each other some 2,000 times, and often found no majority. Other work then shared its four cores, which is the likely cause. So it shows that nothing grows, and says nothing of lag.

Twelve simulated hours, with a fault each minute, took 8 minutes. The largest journal was the same in both halves. In one simulated hour the heap gained 12 MB, of which 11 were the checker's history.
`far_rounds.test.cc` draws, decodes and checks rounds around 2^31, 2^32, shot 2^32 and 10^13.

## Not done

- A machine has a model twice in memory: in its generator, and in its units' store.
- The loop still visits all its streams when it reads the catalog whole, after a recovery, and while it turns clients away. It copies all their ids for each report, and every 5 s.
