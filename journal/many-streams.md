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

So one run of three holds with it, and none without, where most streams are late at the stop. It smooths the load, and makes the service no quicker. The short spells that remain aren't traced.

## A whole night

By reading: late spells, lists of generators and timelines were bounded already, etcd compacts every 30 s, and the counts of rounds in cursors, progress and `status` have 64 bits. The generator's log was not bounded, and gets a line for each stream that a fault moves.

`bench/soak.py --minutes 6 --faults 3` ran 250 small streams on five nodes of a very busy host, through 18 faults and 18 other jobs. Nothing was wrong, missing or refused in 9.1M rounds.

| Part | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Cores | 1.98 | 1.96 | 1.98 | 1.98 | 1.92 | 2.01 |
| Memory, MB | 1,591 | 1,662 | 1,693 | 1,721 | 1,738 | 1,745 |
| Disk, MB | 1,269 | 2,388 | 2,388 | 2,388 | 2,388 | 2,388 |
| Median of each second's worst lag, ms | 14.8 | 15.1 | 14.6 | 28.0 | 14.5 | 14.0 |

Memory was still rising, though more slowly. The two hours haven't been run.

## Not done

- A machine holds a model twice, in its generator and in its units' store, and has it twice on disk. A returning node reads both.
- 25 nodes with TLS on four cores took 74 s to start the job, and then lost etcd's quorum for want of CPU. Every node that has lost it asks every other, with a new handshake each time, which deepens such an overload.
- The loop still visits all its streams when it reads the catalog whole, after a recovery, and while it turns clients away. It copies all their ids for each report, and every 5 s.
