# The client's loop

## Roofline

For one batch of 2.6 KB and three replicas, from measured prices. The floor is an estimate.

| Work | µs |
|---|---|
| Three copies, each hashed and sent through TCP | 1.5 |
| Six system calls and a wake-up every 2 ms, shared by 38 batches | 1.2 |
| Ten small messages packed or parsed, with warm caches | 1.5 |
| **Floor** | **about 4** |
| Measured, with one loop; with two | 19; 25 |

So it is five to six times its floor. A profile is flat: 29% in the kernel, 5% each in copying, hashing and allocation, and the rest in dozens of
functions that each wait for a cold line. A stream is touched only every 26 ms.

## The problem

With 500 streams of short shots, 19,000 batches a second, a busy host put every user 2 s behind while most of the machine was idle. The client's one
thread shared a lock with the users' threads for each stream, for the send queue and for the sweep's workers. It slept at each collision, and a busy host is
slow to run a halted core. Appends then piled up, and commit points waited behind them, so each round waited twice.

The test host imitates that: a thread that has slept is held with chance 0.2, and a running one loses a tenth of its time, for 2 ms on average.

| Option, in an earlier study on 14 cores | Worst stream's p99, three runs |
|---|---|
| None | 150, 191 and 2,638 ms |
| Locks that spin first | 42 to 51 ms |
| Corrections reach the workers without a lock | 67 to 98 ms |
| Two clients, which only hides it | 49 to 61 ms |
| No lock for sending or for corrections; the thread packs every copy, for a quarter more CPU | 39 to 42 ms |

The last was chosen. Spinning still waits for a holder that has lost its core, and only a core without locks can run in a simulated loop.

## The design

Writers, cursors and routes belong to the loop. A user's thread checks a batch against its own copy of the stream's end, and posts it through a lock-free
queue. Status comes back in a triple buffer, and waiting threads sleep on a futex. So `offer` may take one more batch after the nodes have begun to refuse.
The loop keeps it until they have room.

Rounds stay in an outbox until their connection holds under 256 KiB, and everything else passes them, except pings, which measure that delay. Small batches from
Python that arrive in one turn are joined. A C++ caller's never are, since one malformed code would spoil its neighbours.

The number of loops is the caller's choice, and a sweep works it out from its batches. Moving streams between loops by measured load was rejected on paper: a producer
can move without a stall only when nothing is in flight, and under overload that never happens.

## Result

A quiet 32-core Zen 5 VM, three nodes of eight units, version 1 of the rules, 9 s a run, and three runs alternating with the first release. The sweep's own workers
and generator, and the nodes' loops, had changed too.

| | The first release | Now | With one loop |
|---|---|---|---|
| Busy host: worst stream's p99 | 4,162; 3,244; 2,458 ms, refused | 72; 40; 42 ms | |
| The same: the loop's time at locks | 71% | 0% | |
| Twice the batches, on the busy host | 5,439; 4,850; 4,817 ms, refused | 74; 48; 53 ms | 108; 104; 66 ms |
| Calm host: median lag | 6.1 to 7.0 ms | 8.8 to 9.2 ms | 12.5 ms |
| Calm host: the loops' ns a defect | 5.6 to 6.7 | 6.4 to 6.9 | 4.8 to 5.1 |
| Calm host: the whole sweep's | 29 to 35 | 21 to 22 | 19 to 20 |

Nothing is refused any more, but one run in three still passed 50 ms. The loops cost no less than before, since they now pack what the users' threads used to.
The clocks of client and nodes add over 2 ms to the median lag at this rate of batches.

## Each change by itself

The loop's CPU time for a batch. The first four ran side by side on a loaded machine, three times, where equal builds differ by a tenth.

| Change | Gain | |
|---|---|---|
| Publish a status only when it has changed | 3 to 24%, typically 8% | Kept |
| Sorted arrays for hash tables, one array of timeouts, and acknowledgements only to producers | About 4% more | Kept |
| Prefetch a stream's objects on entry | 0 to 3% | Dropped |
| Timers in the loop's own list: two system calls fewer a turn | Within the noise | Kept, since a timeout now never runs before the turn's reads |
| Twice the clock's period, on the quiet machine | 9 to 13%, for 1.4 to 2 ms of lag | Not taken |

**Wrong guesses.** That turns were most of the cost: a third as many saved only a quarter. That prefetching would hide the misses: one stream's
loads depend on each other, so only overlapping several streams could. That is untried, and so is one message for many streams' commit points.
The first clock rested after any turn with three posted tasks. It kept falling off, at up to 1,600 wake-ups a second, so the client now uses the node's.

## Python

`bench/python_client.py`, at d=5 with 5 rounds, on a loaded machine: µs of the caller's CPU time, over three alternating runs.

| Call | The first release | Now | Why |
|---|---|---|---|
| `append` of a round | 19 to 20 | 2.2 to 3.2 | One call into C++, which keeps the GIL for small arrays |
| `append_shots`, for each shot | 0.12 to 0.18 | 0.14 to 0.15 | |
| `read` and `confirm` | 11 to 18 | 6.0 to 6.9 | Arrays are made in C++ |
| `read_shots`, for each shot | | 0.12 to 0.20 | |
| `decode` of one shot | 8.7 to 9.0 | 5.2 to 5.9 | No context manager, and no unpacking in NumPy. PyMatching took 5.8 to 6.5. |
