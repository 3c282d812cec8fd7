# A replica that is merely late, and what a batch costs it

## The problem

With three of [five machines](../measurements/five-machines.md) left, each node's one loop was full, and the links between the nodes carried 10 MB/s each, where they need only gossip.
Two runs had collapsed to seconds of lag. The floor is that each replica gets each round once, so any more is load that overload makes for itself.

## Where the extra bytes come from

`sim/survivors.test.cc` counts every round that reaches a node in the cluster's simulator, by why it was sent. A job has 30 streams, and two of five machines are dead.

**Wrong guess: repair.** Copies were at most 2.5% of the needed bytes in those runs. Most was relaying. A client sent a *suspect* replica's appends through another node whenever the majority needed
that replica, which with three left is always. A generator's usual delay can be that of its own node, on loopback, so a remote node is suspect once it is about 10 ms late.
It then got its rounds through a second busy loop, for at least 300 ms, though no way round helps a node that is itself late.

| Option | Verdict |
|---|---|
| Never relay | It loses the one slow link that a majority needs. |
| Relay only to a node that still talks | On paper, an overloaded node talks too. |
| **Race an empty append through the relay against the next ping** | Kept. It measures the thing itself, and needs no new message, so older nodes answer it. |

The direct way must take twice the trial's time, and 10 ms more. Trials are numbered, or a stale answer that follows a stall would win the next race.
One build, with the old rule switched on and off, and one seed. Bytes are shares of those needed, and lag is p50 / p99 in ms.

| Story | Relayed, old | New | Lag, old | New |
|---|---|---|---|---|
| Two survivors stall, for 25 and 40 ms, about twice a second | 7.6% | 0 | 43 / 93 | 40 / 90 |
| One stalls for 350 ms in each 2 s | 49% | 0 | 290 / 810 | 149 / 691 |
| All links are too slow for 2 s, and then recover | 36% | 0 | 627 / 1,548 | 736 / 1,730 |
| One stalls for 1 s in each 4 | 48% | 3.6% | 893 / 2,139 | 1,044 / 2,231 |

**The lags show no gain.** The simulator's loops and loopback are free, so it shows the bytes and not their price. That the real links' 10 MB/s were relays is an inference: borrowed units use such links too.
A node whose backlog is on one connection alone still looks like a slow link, and may be relayed to.

### An excuse that never ended

A lag is put down to a backlog for 3 s after any moment at which most links take 8 ms or more. A client that is that far away, or on a full machine, renewed the excuse for ever.
So if its majority needed a node whose link lost the rounds, its streams waited for good. `RoundsTakeADetourToASlowNodeThatTheMajorityNeeds` showed that under load, and was at first made to run alone, which hid the fault.

With the pings of its other link held for 20 ms, that test stalled in six runs of six, and with the change below it passed in all six.

Now nothing excuses a node that has been late, though talking, for 6 s. The trial still decides whether a relay is quicker. The stories of `LateMachine` relay nothing, as before, and the test runs beside others again.

### A relay on the same machine

In a night on five quiet machines with two dead, the link between two survivors failed a dozen times for about 250 ms, by the probes. Each time, most streams were up to 190 ms late.

**Wrong guess: that no relay is tried for a silent link.** A node counts as lively for 400 ms, so one was. But a generator chose among all prompt nodes, its own included, whose packets take the same wire.
Half of its streams then waited, and all did if the one trial went that way. It now takes its own node only if there is no other.

| Simulator: the link is cut for 250 ms, and TCP resends after 600. Five cuts, 4 s apart. | Worst lag before, ms | Now |
|---|---|---|
| Machines 3 to 4 ms apart | 601 to 611 | 71 to 100 |
| 3 to 8 ms apart | 598 to 634 | 106 to 135 |

What is left is the suspicion, twice the trial, and the replica's word of what it lacks. A second cut within 3 s of a silence of over 400 ms is put down to a backlog, and costs 600 ms as before.
The gain wasn't measured on real machines. All relayed bytes now pass through another machine, where half did.

### Copies of rounds that were on their way

Without relays, a stall of 1 s still made replicas copy up to a tenth of the needed bytes, over the links that had the backlog. Three seeds, and each row adds a change:

| Change | A survivor stalls for 1 s | One of five stalls for 450 ms |
|---|---|---|
| None | 4.8, 7.8, 0.1% | 0.3, 0.1, 0.1% |
| A replica that hears its writer doesn't fetch for a cursor that is ahead of it, and its own pause is no silence of the writer | 4.8, 7.8, 0% | 0 |
| Nobody copies an uncommitted tail from a peer that hears the writer | 0 | 0 |

**Wrong guess: that the stalled node did the copying.** The rule that helped points at the others. A generator that wakes fills its own replica at once, and that node's gossip then shows a tail which is still queued for them.

## Commits on the next append

[Early corrections](early-corrections.md) left five commits among a batch's 17.7 messages. Only a replica that decodes the stream is in a hurry for one.

| Who knows which replicas can wait? | Verdict |
|---|---|
| The replica says so in its answer, and asks when a reader comes | Not built. It takes a new field, a new message and a round trip for each hedge. |
| **The client, whose own consumer is the only reader** | Kept. The consumer names its nodes to the writer with each subscription and before each cursor, which also sends what waits. |

- A commit waits only if the last came within 100 ms, and for as long. A slow stream's would be sent alone anyway, and later.
- Only jobs' and temporary streams do this. Another stream's next consumer would wait for the nodes to recover the tail of a producer that had just ended.
- A replica's `Saved` counts what the consumer has been given as committed, or four of five would always seem behind. Older nodes don't, so during an upgrade they get fewer streams to decode.

`bench/batch_cost.py --streams 400 --seconds 6`, in turn, on four busy cores, with one build that had a switch. In µs a batch:

| | At once | On the next append | Medians |
|---|---|---|---|
| One loop | 24.1, 24.3, 23.6 | 23.3, 22.0, 22.7 | 0.94 |
| Five whole nodes | 179, 189, 180 | 179, 167, 174 | 0.97 |
| Generators | 179, 179, 177 | 177, 171, 175 | 0.98 |

**Wrong guess: a quarter of the log's work.** A commit comes a few milliseconds after its append, probably to warm caches, and in a packet that was going anyway.
The log's simulator passed 300 seeds with commits that wait.

## No round's bytes on the loop

The loop copied each payload into the open frame and hashed it twice, for its mark and for the frame. The disk's thread then copied the frame again, into aligned memory.
Now a frame refers to its payloads, and that thread lays it out straight in its aligned buffer. A socket's thread hashes the appends that it has just read. One copy is gone, and the rest has moved. The format is unchanged.

Four cores can decode only a small part of the night's 85 MB/s. With 30 streams of distance 15, three loops took 0.352, 0.331 and 0.368 cores, against 0.350, 0.350 and 0.394 with the frame laid out on the loop.
That is hardly above the noise. By the roofline's prices, a copy and two hashes of the night are under 1% of a core with warm caches. The gain at the night's rate wasn't measured by itself.

## What is left

At 11,000 small batches a second, a node's profile is flat: none of our functions has over 1.6%, the kernel has 37%, and the disk's thread alone a quarter of the process.
The cost follows turns and frames, not batches. At 7,200 a second, 843e18f's nodes took 181 µs a batch in both of two runs, against the 174 above. Fewer turns would buy CPU with lag, and a second path for appends would buy little.

With 2,000 streams of one batch a second, a stream costs a replica 67 µs a second, against an aim of 20, and the job's feed leads the profile. The longest turns are 13 to 20 ms, against 3.
Those streams share one rate, and their median lag of 59 ms suggests that they all send in one instant. That wasn't traced.

## The return, on five machines

In a run of e335af8, most streams were late in the second in which two nodes came back. It began 0.5 s before the first of them served, as the bare probes of all three survivors missed by about 30 ms, and one survivor's host took 15 to 30% of its time.
Survivors sent 90 to 103 MB/s in the next second, and 120 to 135 from then on, so copies made no peak above the steady load of five replicas. Nothing in repair was changed for it.
Each returning node read 1.2 GB in its first 3 s, with nearly all its cores busy, which is far more than its journal should hold.
