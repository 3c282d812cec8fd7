# Cold streams

**At 0.7 of a cell, fetching a stream's state at once saves about 7% of the nodes' and generators' CPU, and a longer linger about 11% more.**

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
| Workers' far tasks | They wait in lists by time, and not in the heap. With 10,000 streams, twelve threads spun for the lock while one walked that heap. |
| Slabs of 16 pages | For blocks of 1 to 14 KB. With 32 pages and two other settings, the allocator fell from 0.089 cores to 0.055, and the whole didn't move, in one run. |
| The linger | Past 20,000 batches a second at a node, a small window waits for longer than 8 ms, in proportion, and at most 24. |

## Each change's own gain

`bench/cell_cost.py` on 32 virtual Zen 3 cores: five nodes of four units, TLS, five copies, and the cell at 0.7 of its rates. Each figure is 3 s of one job, with a fresh seed for each turn. Turns were still 4 ms long. No correction was wrong.

| | A machine's cores for its node and generator | Lag's p99, ms | Worst stream's p99 |
|---|---|---|---|
| Before | 2.13, 2.11, 2.02 | 29, 33, 26 | 34, 50, 30 |
| The first four rows above, and the slabs | 2.02, 1.87, 1.96 | 44, 27, 41 | 59, 31, 61 |
| And a linger of 16 ms | 1.82, 1.85, 1.53 | 33, 34, 33 | 42, 39, 37 |

Those five weren't timed apart: each is within the noise by itself. Some runs moved their links to socket threads, which costs CPU and lag, and with the longer linger fewer did.

**The linger is a trade-off,** and [was once declined](../measurements/client-cost.md#fewer-batches-and-fewer-workers-neither-was-kept) for all loads. It adds its growth to the p99 of streams with small windows.
So the first target's night, at 16,000 batches a second, keeps 8 ms. A generator knows only its own streams, and takes the others to have as many. One that has taken over more so lingers longer, just when its loop is short of time.

## One node with 10,000 streams

It is being measured.

## How it was measured

Profiles came from five nodes on four cores, with a preloaded library that slows every clock and timeout eightfold. Turns, batches and packets then keep their real sizes. The threads' cores came within a fifth of those on real machines.

## What wasn't built

| Option | Why |
|---|---|
| No commit for a node that sends its corrections early | It would save one visit of three. But a hedge that comes after its append would wait up to 100 ms. |
| Rarer cursors and reports among very many streams | They are about a third of the loop with 10,000 streams. But takeover, `max_errors` and admission all go by their age. |
| Several threads for the pool, or [shards](socket-threads.md#threads-against-shards) | Shards are still the only design that has held that load with room to spare. |
| Skipping a frame's checksum under TLS | Under 1%, for a change of the wire. |
