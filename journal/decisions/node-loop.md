# The node's loop, and the night as a whole

## Roofline

A node does no work for each defect, so its cost is by the batch. The night has 16,000 batches a second, and each goes to three replicas.

| ns a defect, three nodes | Floor | First release | Now |
|---|---|---|---|
| The loops and journals, on a Zen 3 | about 3 on a Zen 5: the copies, one journal frame and one write in each 2 ms | 20 | 12 |
| The units | about 10 on a Zen 5 | 135 | 83 |
| The sweep | 3.5 on a Zen 5 | 32 | 18 |

A batch still costs a loop about 25 µs on each replica. Its profile is flat: no function takes over 6%, and most are the first touch of a stream's state, which the units have pushed out of the cache since the last batch.

## The problem

A wake-up costs 27 µs of CPU, which is more than the work of a message. The node saved some with two timers: a pacer on each connection, and a pause between the journal's syncs. It still woke for every
socket and every unit's answer.

## Options

| Option | Result | Verdict |
|---|---|---|
| A fixed clock of 1, 2 or 4 ms (the tail study) | −4, −6 and −8% of the servers' CPU, for +0.4, +2.6 and +7.8 ms | A round waits for about four turns, which one fast stream can't afford. |
| Rest in proportion to the last turn's work | Not built. A longer rest brings more work, so it would sit at either end. One fast stream is busy with bytes, and would get the long end. | |
| A period that follows the rate of batches (chosen) | Below | What a clock saves is wake-ups, so that is what it counts. |
| Decode on receipt, and release on commit (chosen) | [Below](#decoding-on-receipt) | It saves lag, and no CPU. |
| Shard streams over several loops | Not built | It would split the log's recovery, stamps and journal among threads. |
| The pool on a thread of its own (chosen from 13 units) | [Below](#one-node-with-all-the-cores) | Enough for 32 cores, and not for 100. |

The clock by itself, on a Zen 3 with the whole night and no grids, one run of 8 s each way:

| | Loops' cores | Servers, ns a defect | Median lag |
|---|---|---|---|
| No clock, no pacer, no pause | 1.5 | 102.5 | 11.6 ms |
| The clock, 1 ms at this load | 1.2 | 92.2 | 13.2 ms |

The units gained too, 10.5 to 10.0 cores, since orders reach them in runs. The journal needed no change to take one frame a turn: its disk's completion is handled after the turn's reads.

One copy of each model took a node's private memory from about 765 MB to about 300, in runs at different loads. With the units, three nodes take 3.6 GB in place of 5.5.

## The night beside the first release

Three nodes of ten units on a Zen 3, runs of 15 s with fresh noise, alternating. Each build has its default rule, so the new one is also making about a third of the errors. The cell is the worst stream's p99 in ms.

| Scale | 0.5 | 1 | 1.1 | 1.2 | 1.33 | 1.49 | 1.66 | 1.84 |
|---|---|---|---|---|---|---|---|---|
| First release | 47 | 36, 66, 69, 94 | 35, 57 | 48, 82 | 672 | | | |
| Now | 62 | 48, 49, 50 | | 35 | 59, 73 | 82 | 83 | 161 |

The host was busier during the release's runs of 94, 82 and 672 ms. The CPU fell to 0.62 and the load that keeps up rose by about half, but the highest scale that *holds* didn't move. The worst stream is 50 to 80 ms at any load, while all rounds' p99 is 25 ms. Two causes are likely, and
neither is proved. The default windows are now longer, and a slow stream's p99 in 15 s is its worst window. And rehearsals are gone, so each unit meets its first large window on cold memory: on a Zen 5 the four spikes of a run's first four seconds reached 58 to 110 ms.
We had expected the new kernel's smaller scratch to make rehearsals needless. Touching the scratch when a model arrives is the next thing to try.

Median lag rose, from 9.5 to 13.5 ms on the night and from 8.3 to 8.9 at half of it. The node, the client and the sweep's workers each have a clock now, and the windows are longer.

## What held the tail

Both guesses above were half right. We printed, for each job that took over 6 ms, its wall time, CPU time, estimate and page faults, on a quiet machine of 8 cores at 45% load. Every lag over 50 ms had one of two causes.

- **Fresh huge pages.** Windows expected at 6 ms took 25 to 50 ms of CPU with only 4 to 10 faults. On these virtual machines a huge page that the host has yet to supply costs 8 ms, or 4.4 ms a megabyte against 1.3 for
  small pages. A retry then went to another cold unit. Each unit now touches its scratch before it says that it has started.
- **Grids that slept.** A chain of three on a window of 20 ms took 21 to 29 ms, with 10 ms of CPU in each box: a box polled for 40 µs, and waking an idle virtual core takes longer, so its neighbour fell asleep in turn.
  The timeout then threw the nearly finished work away. [The scheduler's entry](scheduler.md) has the cure.

With the first cured and grids off, the night held at 1.7 and 1.85 with a worst stream of 31 to 39 ms, where 1.21 had been the limit.

What is left is the machine. Its 32 virtual cores are 16 real ones, and it saturates with about 27 of them busy, at 2.05 times the night. Past that the cost of a defect seems to jump, from 86 to 107 ns, and we took
that for a collapse caused by the bulk threads. It isn't: the units decode the same 250 million defects a second, on more threads that are each slower.

Small changes, each by itself. Zen 3, three nodes of ten units, the night at 1.7 without grids, single runs of 15 s on a quiet host:

| Change | Servers, ns a defect | Median lag | Worst stream | Verdict |
|---|---|---|---|---|
| A short scheduler slice (300 µs) for the loops, so that they preempt units | 86.4 | 12.7 ms | 32 ms | Dropped. It is inside the others' spread, and the loops waited 3% of the time for a core either way. |
| The kernel's tables on huge pages | 88.2 | 13.7 ms | 37 ms | No gain in the steady state, though a pointer chase there takes 197 ns for 249. |
| Windows over 3 ms pass the queue | 85.9 | 13.2 ms | 31 ms | Dropped. The largest windows gain 3 ms, but a hog's 4 ms windows would starve everyone's short ones. |

Whole models did go on huge pages, for the start. The 30 units took 71,000 page faults in a run's first second, most of them reading a model's headers, and a huge page takes one fault for 32. Runs with and without it at 2.05 were
swamped by the host, so its effect on lag is unmeasured.

## Decoding on receipt

A node feeds a batch to its units while the batch is being saved, and holds the correction until the batch is committed. A mark's hash covers the whole log before it, so one comparison at each change tells whether anything that
was read has been replaced. The subscription then starts again from its last correction.

Waiting for everything that had been fed would have been simpler, but a minority may hold a refused batch for as long as the refusal lasts, and that would stop the corrections which end the refusal. So a correction waits only for the batches that it depends on.

| Zen 3, half the night, single runs of 10 s | Median lag | p99 | Worst stream | Servers, ns a defect |
|---|---|---|---|---|
| First release | 8.0 ms | 16.6 | 42 | 151 |
| Decoding on commit | 8.7 ms | 18.9 | 53 | 102 |
| Decoding on receipt | 7.8 ms | 17.3 | 39 | 102 |

## One node with all the cores

With 28 units, one loop was 80% busy at 1.7 times the night, and the worst stream was at 54 ms where three nodes gave 31. Its profile is flat. About 55 µs a batch go to cache misses all along the way: 23% is the system's, 10% copies,
8% the allocator, 5% hashes, and no function of ours has 2%. The look-ups of a stream's state, which prefetching could hide, come to a quarter.

So the work was split and not trimmed. The pool's half (cutting jobs, scheduling, rings and ordering) touches nothing of the log's, and moved behind two mailboxes. At 2.1 times the night the node's loop is then 57% busy and the pool's 40%.
A node of about 60 units would fill the first. Moving sockets and TLS to a third thread is the next step, and shards the one after.

## Shares across a cluster

A user with one stream got half of one node, and a colleague with forty got the rest of the cluster, since a busy lender declined everything.

| Option | Verdict |
|---|---|
| Nodes tell each other what each user gets | One stream still can't have more than one node. |
| A lender accepts while the user is within their share there | On paper the user is ahead after 15 ms, is declined, and rests for 100 ms: an eighth of the lender. |
| A lender queues the window in the user's share, and the borrower doesn't charge it (chosen) | Each node then splits itself evenly. |

Two faults showed on a real cluster. Users with many streams borrowed too, from nodes where they already waited, so now only a user with fewer waiting streams than there are machines does. And windows that waited for their turn at
a lender were retried as late, up to the retries' whole budget.

A third showed once clients routed by load. A stream past its share is always overdue, and of two full nodes one always reports a little less, so streams moved 25 times a second in all. Each move threw away a decoder, and with it the
stream's figure in `status`: the single stream seemed to get 0.3 cores beside 7. A move now needs a clear difference in load, and the figure outlives the decoder.


With both cured, three nodes of five units on the Zen 3 gave 5.6 cores to one stream and 11.4 to forty, 7.4 to three and 7.3 to thirty, and 9.6 to 200 and 8.1 to six. We didn't find what holds the single stream to one node's worth there. On
three units a node it got 5.5 beside 4.6.

## Beside the first release, with all of it

Zen 3, three nodes of ten units, each build's default rule, alternating.

| | First release | Now |
|---|---|---|
| Servers at scale 1, ns a defect | 157, 157, 145 | 85, 95, 83 |
| The sweep | 33, 33, 29 | 17, 19, 17 |
| Memory, with units | 5.5 GB | 3.5 GB |
| Scale: the worst stream's p99 in 60 s | 1.20: 60 ms; 1.10: 60; 1.02: 35 | 2.00: 48 ms; 2.12: 501; 1.95: 96 |

On five machines with TLS and two clients, before the kernel's last tuning, the servers were busy for 16.0 and 15.9 cores in all, against 22.7 and 22.5. Each server's network took about 0.8 of a core in both builds, by the byte and not by the packet.
Sending a batch to only three replicas would save two fifths of that. It wasn't built: a failure would then start with a second of rounds to catch up on, and an acknowledgement would wait for the slowest of three.
