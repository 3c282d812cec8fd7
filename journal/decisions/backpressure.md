# Backpressure

**Roofline.** Admission is a few comparisons for each batch and nothing for each defect. Its limit is traffic: an overloaded node should receive
only what it accepts, a ratio of 1. It reached 1.05, as the tables below show.

## The problem

A hog, or a consumer that stalls, must be refused before anyone else, and overload must not lower throughput. Two things make
that awkward here. Only one replica decodes a stream, yet a majority must refuse for a refusal to count. And corrections are
never stored, so a stalled consumer's rounds look just like rounds that the cluster is too slow for.

## What is counted

The consumer tells every replica where it is, and whether it has room. Rounds are *undecoded* only while a consumer waits for
them; otherwise they are merely *unread*, which has a bound sixteen times larger. Gossip between nodes could have carried the
same fact, but failover needed the consumer's message anyway. Undecoded bytes are estimated from the stream's held bytes, in
proportion to its rounds, which needs no index and takes constant time.

A shared bound that refuses everyone when full lets a hog starve the rest. Fixed equal shares waste nearly all of it, since
most streams hold almost nothing. So a bound refuses at three quarters, and only those above an equal part of the last quarter.

## The collapse

The admission rule passed its tests, and the first real hog (40 streams calling for 6,000 million defects/s, beside
`night.toml` at a quarter) took the other users' median lag to 3.5 s. We blamed a noisy host, then hedging, then the units'
queue. Timestamps at each stage showed rounds waiting seconds just to reach a node. The first profile showed nothing, because
it was taken before the hog's backlog reached its bound. A later one had the node's thread 78% in reading frames, and a third of
its time in clearing fresh pages. The trouble was the refusals themselves:

1. After each refusal a writer probed with one batch. If that was taken it sent its whole 8 MiB window again, in one frame, and
   nearly all was refused again. Now it starts slowly, and no frame is over 512 KiB.
2. At the brim of a shared bound, each replica gave the freed room to a different stream. Their logs diverged, and they
   repaired each other. Now a bound that was reached holds each heavy stream to its own part until the total is under an eighth.
   That limit depends only on the stream, so its replicas mostly agree.
3. Forty windows of 8 MiB could overflow a connection's queue, and what was dropped was repaired too. A user now has 16 MiB
   unacknowledged in each client.

The three went in together, with other work on the units, so we don't know each one's share. One run each, on 32 AMD EPYC
cores, with `bench/node_faults.py night.toml --faults hog`. The first run's host was also taking much of the CPU away.

| | Others refused | Their lag p50 | p99 | Worst stream's p99 | The hog got |
|---|---|---|---|---|---|
| Before | 0 | 3,473 ms | 11,731 ms | 13,042 ms | 51M defects/s |
| After | 0 | 15 ms | 40 ms | 82 ms | 148M defects/s |

## A second collapse, with no hog

On a Xeon host where fresh memory costs 2.4 s a gigabyte to touch, `night.toml` at full scale fell seconds behind in two of
five runs, with most cores idle. The client's thread was 92% busy, and half of its profile was the kernel clearing pages under
growing send buffers. Sixty users with 16 MiB each can have 1 GB unacknowledged. A connection queued 32 MiB and dropped the
rest, and, as we read the code, sending that again kept the thread from the replies that would have ended the stall.

A client's total is now bounded below what a connection queues, with an equal share for each user past that point.

| Client's bound | Scale 1.5, 9 s: defects/s saved | Scale 1 |
|---|---|---|
| none | 159M | two of five runs collapsed |
| 20 MiB, queue of 32 | 169M | both runs kept up, but refused rounds after stalls of about 230 ms |
| 48 MiB, queue of 64 (kept) | not run | one run kept up with no refusal; three more, with units pinned or at niceness 5, fell 2 to 6 s behind |

These are single runs on a host whose speed wandered, so they show no more than that the bound does no harm. That host is at
its limit at scale 1 for another reason too: threads waited 12 to 30% of the time for a core while a fifth of the cores idled,
since its kernel packs tasks onto few cores. Pinning the units and lowering their priority didn't help.

## A client's word

A replica must take what a majority has taken, and only the writer knows what that is. So a client that called everything
committed was never refused. Nor was one whose cursor claimed to be at the end while it released nothing.

| Option | Verdict |
|---|---|
| Refuse such entries, and copy them from peers | Exact, but replicas disagree often under a hog, and repair was part of the collapse above. |
| Replicas sign their acknowledgements | A signature on every batch's path, for a rare case. |
| An allowance for each stream | 4,096 streams times a recovered tail of 24 MiB bounds nothing. |
| An allowance for each user, then copies from peers (kept) | An honest client's is restored whenever its stream would be admitted. |

The allowance is 32 MiB, and [ends at the bounds on unread bytes](../bugs/limits/bug-no_claim_takes_a_user_past_its_unread_bytes.md). A replica that declines says nothing, since an answer makes the writer resend at once. The exemption for
half-filled windows now ends at twice a shared bound, unless they fit their reserve. A consumer can still hide that it waits, which
turns undecoded rounds into unread ones, under their bound.

The simulator's nodes allow nothing while they refuse, and 2,096 seeds pass. With the hog, in one run of 12 s on 32 Zen 5 threads,
no other user was refused, and their worst p99 was 79 ms.

## What remains

With the hog inside the same sweep, sharing its generator threads and its connections, nobody else was refused, but the worst
user's p99 was 255 ms, and later 57, 81, 164 and 169 on a Zen 5. We didn't find which of the two matters more. A connection is one queue, and 16 MiB of it can be the hog's.
A smaller window would refuse an honest user of 200 MB/s after a 40 ms stall of the disk, so it stays. A queue for each user,
or a client for each, would remove that wait.

## Sending again only when there is room

A refused writer offered one batch again every 10 ms. With 720 points that take all they can get, a node received 27 bytes for each that it saved.

Three local nodes with one unit each, on 8 threads of a loaded machine, 15 s a run. Each row adds to the one before. The figure is bytes received
from clients over bytes of rounds saved, with all framing.

| Change | 720 points without a clock | 40 streams with too fast a clock |
|---|---|---|
| The first release | 27 | 2.5 |
| The last acknowledgement says that the replica is full, and the replica says when it has room. After a refusal the allowance grows by an eighth of what is taken, not by all of it. | 11 | 1.03 |
| The word of room holds for one batch, and goes to 32 writers a tick, in turn | 1.29 | 1.05 |
| Being full also ends a writer's first, unlimited allowance, and it grows by a twelfth | 1.04 | 1.02 |

**Wrong guess:** that telling the writers would be enough. When a shared bound freed a little, all 720 were told, the first few filled it, and the rest were refused
again. Fewer at a time wouldn't have cured that, since nearly all of any number lose. The batch that was asked for is now taken on the user's allowance for trust, above, which bounds the excess.

Credits in bytes would be exact for a stream's own bound, but a shared bound has no share to promise. The slow growth bounds the waste whatever admission does.

It had one cost. A lone point's writer was no longer refused, only slow, so it queued its full 32 MiB, and its median lag rose from 60 ms to 1,155. A refusal now lasts while
far more waits than the allowance, which gave 48 and 67 ms, against 73 and 86 before these changes.

## The exceptions to the bounds

- A user's or a node's bound starts to refuse when three quarters full, but only those who hold more than an equal part of the
  last quarter. So a hog or a dead consumer is refused, and the others aren't. A bound on undecoded work then holds them to
  that part until it is under an eighth full.
- Opening reserves room for two windows, or is refused. A stream that holds less meets no bound but its own `unread_bytes`,
  unless those windows outgrow their room while its user or node holds twice the bound. It may pass its own to finish the only window
  that it holds, and by 4 MiB while its cursor is inside its oldest batch. If windows that aren't complete alone take twice
  that bound, no reading can help, so the producer's calls throw, `close` too. It keeps the rounds that it has taken, and saves them once the limit is raised.
  A worker's call stays whole until its last window is read, so a stream whose cursor is inside its oldest batch goes on until its user holds 32 MiB more than that.
  Until the limit is raised, `seal` drops what wasn't saved. `flush`, `seal` and `close` first ask the replicas again, so they may follow `user limit` at once.
- A replica that is behind takes the producer's word for what a majority has accepted, for up to 32 MiB a user, but never past `unread_bytes`.
