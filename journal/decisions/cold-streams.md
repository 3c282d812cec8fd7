# Cold streams

**At 0.7 of a cell, fetching a stream's state at once saves about 7% of the nodes' and generators' CPU, and a longer linger about 7% more.**
With those and the shorter turns, they take 0.77 to 0.88 of what 0.4.0 does, where the aim was 0.6. One node with 10,000 streams lags far less than 0.4.0, and still doesn't hold.

## The problem

At a whole cell, a machine spends 0.7 to 0.9 cores in its node and as much in its generator. Two earlier attempts found the profile flat, trimmed it, and gained little.

| Of a machine's 1.7 cores for both, with slowed clocks | Cores | Floor | What holds it |
|---|---|---|---|
| Our code for each batch: log, pool, client, workers | 0.62 | 0.1 | Misses of the cache, one after another |
| Drawing, encoding and checking | 0.30 | 0.05 | The models' tables, out of the cache |
| The kernel: sockets, the disk and wake-ups | 0.29 | 0.1 | |
| Copies and the rest of the C library | 0.17 | 0.03 | Cold destinations |
| [TLS](tls-records.md) | 0.14 | 0.02 | OpenSSL 3.0 has no VAES |
| The allocator | 0.09 | | A slab for each batch |
| Checksums | 0.04 | 0.02 | A byte is hashed for its mark, its link's frame and the journal's |

The floors are estimates. A profile from a real machine of a full cell had the same order.

## Roofline

A loop visits hundreds of streams in turn, and the units empty the caches in between. On a busy Zen 5 host, for lines at random places:

| Lines, and their spacing | Each waits for the last, ns | All at once, ns |
|---|---|---|
| 8,192, close together; a page apart | 4.4; 7.2 | 2.0; 2.2 |
| 65,536, close together; a page apart | 175; 249 | 4.5; 5.7 |
| 262,144, a page apart | 325 | 13 |

So the shared cache is of little use there, and a miss that others wait for costs as much as twenty that overlap. Fetching a hundred lines that *might* be needed is cheaper than waiting for five.
**A wrong guess** was that the virtual machine's page tables were the cause, and that each stream needed an arena. A page apart costs only a third more.

## What changed

| Change | What it does |
|---|---|
| `prefetch_with_parts` | Fetches an object, and then whatever its words seem to point to: containers' insides, counts of owners and closures. It needs to know nothing of the class, so it can't go stale. Replicas, held streams, subscriptions, decoders, the client's ends and a worker's stream all use it. |
| No branch in a prefetch | Its loop ran from one address to another, so the processor couldn't go on to the next stream until it knew them. |
| `SmallQueue` | Queues that hold an item or two lie inside their owner. A `std::deque` walked through cold memory of its own. |
| `Convoy` | The pool's thread and the loop send each other plain lists, in place of a closure and a weak pointer for each batch. |
| Workers' far tasks | They wait in lists by time, and not in the heap. With 10,000 streams the workers took twice as much for a batch on twelve threads as on three, and the guess is that they spun for the lock while one walked that heap. |
| Slabs of 16 pages | For blocks of 1 to 14 KB. With 32 pages and two other settings, the allocator fell from 0.089 cores to 0.055, and the whole didn't move, in one run. |
| The linger | Past 20,000 batches a second at a node, a small window waits for longer than 8 ms, in proportion, and at most 24. |

## Each change's own gain

`bench/cell_cost.py` on 32 virtual Zen 3 cores: five nodes of four units, TLS, five copies, and the cell at 0.7 of its rates. Each figure is 3 s of one job, with a fresh seed for each turn. Turns were still 4 ms long. No correction was wrong.

| | A machine's cores for its node and generator | Lag's p99, ms | Worst stream's p99 |
|---|---|---|---|
| Before | 2.13, 2.11, 2.02 | 29, 33, 26 | 34, 50, 30 |
| The first four rows above, and the slabs | 2.02, 1.87, 1.96 | 44, 27, 41 | 59, 31, 61 |
| And a linger of 16 ms | 1.82, 1.85, 1.53 | 33, 34, 33 | 42, 39, 37 |

Those five weren't timed apart. The linger's gain ranges from 1 to 22%, and 7% is that of the medians. As it landed, a cell's linger is shorter than 16 ms. Some runs moved their links to socket threads, which costs CPU and lag, and with the longer linger fewer did.

The same set-up, with all that landed and turns of 1 ms, in turn with 0.4.0:

| | Cores | Median lag, ms | Worst stream's p99 |
|---|---|---|---|
| 0.4.0 | 1.86, 1.98, 2.05 | 9.0, 8.9, 9.3 | 19, 21, 19 |
| Now | 1.63, 1.71, 1.57 | 9.2, 10.2, 9.5 | 23, 25, 24 |

**The linger is a trade-off,** and [was once declined](../measurements/client-cost.md#fewer-batches-and-fewer-workers-neither-was-kept) for all loads. It adds its growth to the p99 of streams with small windows.
So the first target's night, at 16,000 batches a second, keeps 8 ms. A generator knows only its own streams, and takes the others to have as many. One that has taken over more so lingers longer, just when its loop is short of time.

## One node with 10,000 streams

The whole big night at a twentieth of its rates, on one node of 20 units and the same 32 virtual cores, with its generator. Jobs of 14 s, in turn. The lags include each job's start.

| | Median lag, ms | p99 | Rounds refused, millions | The loop, in cores | The pool's thread | The workers |
|---|---|---|---|---|---|---|
| 0.4.0 | 210, 852, 328 | 868, 3,932, 4,391 | 0.1, 18, 7.7 | 0.98, 0.94, 0.94 | 0.86, 0.73, 0.76 | 4.1, 8.2, 8.3 |
| Now | 38, 87, 48 | 332, 3,129, 389 | 0, 7.1, 0 | 0.99, 0.98, 0.99 | 0.64, 0.65, 0.68 | 3.8, 6.3, 4.2 |

**It doesn't hold.** The pool's thread has room now, but the loop is still full. Before the job's clocks start, 10,000 open streams take 0.3 of it, with no batch at all.
Under load, 23% of it is the fetching itself, and 14% its ticks. The second run's collapse, in which the workers took half as much again, wasn't traced. The far tasks' lists weren't timed by themselves.

## How it was measured

Profiles came from five nodes on four cores, with a preloaded library that slows every clock and timeout eightfold. Turns, batches and packets then keep their real sizes. The threads' cores came within about a quarter of those on real machines. Single profiles of the same load differed by 0.07 cores.

## What wasn't built

| Option | Why |
|---|---|
| No commit for a node that sends its corrections early | It would save one visit of three. But a hedge that comes after its append would wait up to 100 ms. |
| Rarer cursors and reports among very many streams | With the ticks, they may be a third of the loop with 10,000 streams. But takeover, `max_errors` and admission all go by their age. |
| Several threads for the pool, or [shards](socket-threads.md#threads-against-shards) | Shards are still the only design that has held that load with room to spare. |
| Skipping a frame's checksum under TLS | Under 1%, for a change of the wire. |
