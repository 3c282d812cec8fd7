# What a stream and a batch cost a node

**Nodes now take 0.85 of the CPU that they did for each batch. The aim was 0.6.** Generators took 1.13 ([1.06 since](#the-generators)), a stream of one batch a second costs
a replica 98 µs a second (aim: 20), and the longest turn with 2,000 streams is 15 to 21 ms (aim: 3). All four aims are missed.

## The problem

With 1,000 small streams, a batch cost each of five replicas' loops about 20 µs, and 25 machines lagged with a third of their cores idle.
A profile of the nodes before these changes is flat. As shares of their CPU:

| What | Share |
|---|---|
| System calls: sockets, and the journal's writes and syncs | 22% |
| The log's `serve`, with its first touch of each replica | 18% |
| The pool and the subscription, on the way to a unit and back | 11% |
| Anti-entropy's timers, of which the search for duties is 4 | 6% |
| Reading the clock | 5% |
| Noting that a client has mentioned a stream | 5% |

## Roofline

An earlier study's floor for an append, its commit and its reply, without sockets, is 0.1 µs. A turn costs the loop about 140 µs however
little it carries. At 18,000 batches a second `TurnClock` chooses 1.1 ms, so a turn has 20 batches, and turns alone cost an estimated 7 µs a batch.
The journal's thread and the others take 7 more. So with this clock and one frame a turn the floor is about 14 µs a replica, or 0.54 of the old 26.
Nothing here touches that part.

## What was built

| Change | What it does | The study's prototype | Here |
|---|---|---|---|
| Clock | A handler reads the clock once | 0.85 | 0.93 |
| Duties | No search for them while the writer is heard | 0.89 | 1.00 |
| Gossip, with spread | Every 8 s while both owners are heard, each stream at its own phase | 0.91 | 0.95; 0.74 at one batch a second |
| Flat tables | `tsl::robin_map` for replicas, watches, held streams, admission and mentions | 0.94 | 0.95 for these three together |
| Fewer allocations | One for a received blob, and none for the gate or the list of changes | 0.95, as a short path | |
| Prefetching | Up to 16 requests from one read are decoded, prefetched for, and then handled | 0.85 | |

Both columns are the loop's CPU against no such change. The study held turns at 2 ms. "Here" is one run of each build beside the one before it, with 300 streams
(500 slow ones), on three Xeon cores that other work also used. Single changes of a few percent are within its noise. The last three were not measured apart,
that build had unrelated changes too, and **its whole nodes showed no gain** (1.01).

**Slow streams.** A stream under 7 batches a second looked idle after each, and asked all its peers. A fixed longer wait would have slowed a fast stream's replica that loses its writer.
So `BatchPace` waits one and a half of the stream's own longest recent gap, up to 2 s. Rare gossip alone would leave a slow stream's cut-off replica 8 s behind.
So a peer whose gossip shows that it misses an owner puts the others back on the old schedule for 4 s, as do a peer's return and a new placement. `SteadyStream` tests both sides.

**Scans.** `status` copies the catalog on the caller's thread. Reports and the cleaning of models visit 256 streams a turn, after one copy of their ids. The reclaimer saves 128 states a step, and anti-entropy attends to 128 streams a tick, or an eighth of all.
Admission sums bytes by run, so an opening visits no other stream. The disk gauge no longer asks for the log's whole status twice a second.
These still visit every stream: a peer's return, a pause, a change of users, a recovery, `Peers::review_wanted` after a deletion or move, and a node that turns clients away as it starts.

## Old against new

843e18f and c903f1f in turn, on 32 quiet virtual cores of an EPYC, with fresh seeds. The new one has all other changes between them too, early corrections among them.
Every run is here, in order. None had a wrong or missing correction.

| `bench/batch_cost.py`: 1,000 streams, 18,000 batches a second | Old | New | Medians |
|---|---|---|---|
| Nodes, µs a batch | 122.8, 129.5, 129.7 | 110.4, 106.1, 117.6 | 0.85 |
| One loop, µs a batch | 17.8, 18.9, 18.8 | 15.5, 14.9, 16.7 | 0.82 |
| Generators, µs a batch | 85.9, 88.8, 89.4 | 100.2, 95.1, 107.9 | **1.13** |
| Units, µs a batch | 16.4, 16.9, 17.3 | 15.7, 15.1, 17.1 | |
| p99 lag, ms | 12.9, 10.9, 11.8 | 5.6, 5.6, 6.0 | |
| Longest turn of any node, ms | | 3.9, 4.2, 4.2 | |

| The same with `--streams 2000 --each 1 --seconds 15` | Old | New | Medians |
|---|---|---|---|
| A replica, µs a stream and second, with the node's fixed costs | 163, 170, 185 | 98, 96, 105 | 0.58 |
| Generators, µs a batch | 490, 518, 542 | 667, 659, 694 | **1.29** |
| p99 lag, ms | 118, 109, 146 | 28, 32, 32 | |
| Longest turn of any node, ms | | 18.4, 20.9, 19.2 | |

| `seamgrid sweep night.toml --seconds 30`, on three local nodes | Old | New |
|---|---|---|
| Median lag, ms | 12.9, 12.5, 14.3 | 12.1, 11.3, 11.7 |
| p99 lag, ms | 23.7, 22.4, 27.0 | 23.0, 21.6, 22.1 |
| Worst stream's p99, ms | 55.7, 34.4, 37.1 | 35.7, 37.1, 35.7 |
| Refused | 0, 0, 0 | 0, 0, 0 |
| Backlog's slope, rounds a second | −111, −278, 761 | 20, 178, −12 |
| Servers, ns a defect | 95.2, 91.5, 98.7 | 97.7, 93.0, 94.7 |
| Clients, ns a defect | 19.1, 18.5, 20.0 | 20.3, 19.4, 19.8 |

The night's CPU is unchanged. Why generators cost more was [traced later](#the-generators).

## Wrong guesses, and what lost

- **That the study's 0.61 would carry over.** It was the loop alone, with turns of 2 ms. Whole nodes on the real clock have about twice the fixed cost for each batch.
- **That `find_package` for the map was harmless.** nanobind takes a target of that name if there is one, and needs a newer version than Debian's. The Python module stopped building.
- **A second, short path for appends** wasn't built. It would repeat the rules of `extend`, the one way in which a log grows. Its allocations were cut instead.
- **Forcing `PackSink::write` inline** was written and taken back unmeasured. It is 2.4% of the profile with its copies, and one attribute.
- **Wall time for the longest turn** would count a busy host's preemption. The metric is the thread's CPU time, so it misses a turn that blocks.

## What to try next

1. The turn's fixed cost: fewer writes and journal frames, or other threads for them.
2. Slow streams: a consumer's ten reports a second each mark a job's stream as changed. `JobFeed`, with the cursors that it reads and `JobHost`'s copies, was about 15% of a profile of 2,000 slow streams, and gossip no longer shows.
3. The long turns weren't traced. Streams with one clock may send in the same instant, and a turn takes all that has arrived. Check that first.

## Slow streams and long turns

The turns of 12 to 20 ms had already gone when they were traced, probably with the stagger of the streams' clocks. What was left was mostly timers: the job's feed, the sessions and the streams' visits all fell on one tick.
`bench/batch_cost.py --streams 2000 --each 1 --seconds 15` on four Xeon cores, one run each. Each row adds a change.

| | A stream on a replica, µs a second | The five nodes' longest turns, ms |
|---|---|---|
| Before | 102 | 2.5 to 3.8 |
| The feed has a flat table, and reads no cursor of a stream that was only mentioned. Each visit has its own tick. | 98 | 1.9 to 2.5 |
| Replicas' timers are in a list for each time, and not one tree. A release prefetches what it drops. | 99 | 1.3 to 2.6 |
| Many slow streams put the loop on its clock | 78 | 1.7 to 2.9 |

The aim of 20 µs is 0.04 of a core, and 500 frames a second take the disk's thread more than that. It would need turns of about 10 ms.
A session now also visits only the subscriptions that have ended or are behind. That was timed only on a full host, and showed nothing.

The node's code on huge pages, by copying and remapping it, took 400 streams from 226 and 226 µs a batch to 217 and 212. The generators, which weren't changed, gained 1 and 4% in the same runs. It wasn't kept, since profiles would lose their names.

## The generators

**They now take 1.06 of 843e18f's CPU time for each batch, and 0.77 with slow streams. The aim was 0.9.** A profile by thread shows what had grown. These are µs a batch, from single runs on four busy Xeon cores.

| Thread | 843e18f | Before | The first three changes below | All, with cheaper beats and fewer commits |
|---|---|---|---|---|
| The client's loop | 44 | 45 | 45 | 43 |
| Workers | 20 | 23 | 22 | 24 |
| The generator's own loop: beats, and its node's news | 3 | **15** | 14 | 8 |
| Tending the streams, and spare batons | 6 | **13** | 5 | 2 |
| The reference | 4 | 3 | 4 | 3 |
| In all | 77 | 100 | 91 | 80 |

So it was the hand-over's beats and batons, and not early corrections.

| Change | Why |
|---|---|
| A cursor copies no histograms, and a new histogram only lists its counts | Each cursor and baton copied and scanned five of about 10 KB. |
| A calm stream is tended less often, down to twice a second | Each was locked a dozen times, twenty times a second. |
| Quiet consumers take turns to report, down to twice a second | Each spoke to every replica ten times a second. With 2,000 slow streams, the nodes fell from 471 to 356 µs a batch, together with [fewer batches](packets-and-waits.md#what-goes-in-a-batch). |
| A spare baton goes only after 16,000 defects | Small streams' batons cost more than decoding again would. |
| Only consumers with a deadline are reviewed | The others were, up to fifty times a second. |

| In turn on the 32 cores: µs a batch | 843e18f | Now | Medians |
|---|---|---|---|
| 1,000 streams, for 12 s | 87.1, 83.0, 82.7 | 93.0, 87.6, 87.2 | 1.06 |
| 2,000 slow streams, for 10 s | 513, 520, 463 | 423, 372, 393 | 0.77 |
| `seamgrid sweep night.toml`: the client's ns a defect | 19.7, 18.9, 18.2 | 22.2, 21.6, 21.6 | **1.14** |
| Its median lag, ms | 13.4, 12.4, 12.3 | 7.9, 7.9, 8.0 | 0.64 |

Half of the reference's free time now falls in the measured seconds, which is up to 6 and 60 µs a batch here. The night's rise is outside making and checking, and wasn't traced.

**Longer turns lost.** Ticks of 2 ms for workers, four times the loop's period and rests of 4 ms together gave 82 µs for 91, and would add an estimated 3.5 ms of lag. The first two alone gave 88.
What is left is flat: no function has 2%, and most wait for a stream's cold lines. Half of it is the client's loop, which packs each append and parses each answer once for every replica.
