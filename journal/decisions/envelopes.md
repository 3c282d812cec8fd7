# Envelopes

**They save about 6% of the nodes' and generators' CPU at 0.7 of a cell's rates.** The estimate had been 13%. [The table](longer-turns.md#each-changes-own-gain) has every run.

## The problem

Each batch was a message to each of five replicas, and had five answers. Each of those was packed, framed, hashed and parsed by itself.

**A wrong guess:** that this was a large part of the cost. In a profile of five local nodes, packing and framing were 6% of a node's loop and 5% of a client's. Links were already written once a turn.
The rest of an append's cost is first touches of its stream's state, which no format changes.

## Options

| Option | Result |
|---|---|
| **A directory of fixed lines, and then all bytes** | Chosen. The client refers to a batch's bytes, and no longer copies them into a frame. In the quiet pass its loop fell from 0.279 cores to 0.237, and the node's from 0.520 to 0.458. A line takes 168 bytes for an append of one entry, where MessagePack took about 110, and the big night's mean batch has 4,200. |
| The node keeps an envelope's batches in one buffer (`experiments/envelopes-in-one-buffer.patch`) | Allocation and packing fell by 26 parts in the 2,000 of the whole, and the loop's total didn't move: 817 against 815, in one profile each. One unread batch would then keep its whole envelope in memory, so the cache, parked messages and open windows would each need a new bound. Dropped. |
| One journal record for each envelope | Not built. A turn's records are already one frame, and packing them is about 1% of the whole. It would need a new format of the journal, with new cases in replay, in trailers and in the mending of damage. |
| One envelope that all five links share | Not built. It would save one copy and four hashes of each byte, under 1% by the profile. With thin entries, links get different appends. |
| Envelopes for cursors and corrections | Not built. All packing that is left is 4% of the node's loop. |

An envelope holds at most 64 KiB, since nothing in it is acknowledged before all has come. That was already the bound of one append.

The writer still sends again until commit, and a turn's reading is still bounded, since an envelope is opened into ordinary requests before anything else looks at it.

## One node of 32 cores still doesn't hold 10,000 streams

The whole big night at a twentieth of its rates, on one node of 20 units, in one run each.

| | The loop, in cores | The pool's thread | Lag: median; p99, ms |
|---|---|---|---|
| 0.4.0 | 0.98 | 0.88 | 106; 322 |
| With envelopes, long turns and the local link | 0.98 | 0.87 | 348; 758 |

Both threads are full, and only the longer batches of lagging streams keep the backlog flat. Why the lag settles higher now wasn't traced.

With clocks slowed tenfold, so that nothing lags, the load is about 66,000 batches a second. The loop then needs 1.6 cores and the pool's thread 1.4, on a crowded host. Both profiles are flat, and made of cache misses.
Each batch visits its stream's state three times in different turns: for its append, its commit and its correction. Letting small windows wait 20 ms, and not 8, gave 1.3 and 1.1 in one short run.
So trimming won't do. Both the log and the pool need several threads, as [shards](socket-threads.md#threads-against-shards) give them.
