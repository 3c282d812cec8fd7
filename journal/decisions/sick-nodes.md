# Sick and crowded nodes

Five faults had one shape: a node's own trouble was allowed to stand for the stream's, or for everyone's.

## Units that crash

**Problem.** After three crashes on one job, the pool delivered a failure record. With one machine's units made to fault on every job, all
2,000 shots that it served came back failed, though its two peers decoded them. A consumer then saves that tally for good.

| Option | Verdict |
|---|---|
| Keep the record, but only if the other replicas crash too | Needs agreement between nodes, and a bug in the kernel would still be published as a logical failure. |
| Decode the window with the reference, in the node | A poison window would then kill every node in turn. |
| Decline, and let the consumer give up once every replica has (chosen) | One appended flag. A failure record now comes only from the rule. |

**Wrong guess:** that `status` could call a node sick when it gives up on a task. It often never gets that far. Both units die, the third
attempt is lent to a peer or overtaken by the client's hedge, and the node looks well. In four runs of six the test waited over 30 s for the
word. The supervisor now counts crashes in a row, whatever they belonged to, and any result clears the count.

## Flipped bits

**Problem.** One flipped bit between a node and a consumer changed the edges silently. TLS would catch it, but local clusters have none.

A checksum in `Corrections` would have left cursors, tallies, epochs and `Saved` (which tells a consumer that a stream has ended) unguarded. A new wire
version would have shut out released clients. But a released reader ignores what follows a message's last byte. So every frame ends in an XXH3, with no
negotiation, and a reader that has verified one demands it from then on. Without that last rule, a flip that lengthens a final blob by eight bytes would pass
for a sender without checksums. Debian's `XXH3` is SSE2 unless its dispatching entry points are called, so we call those, for the journal too.

## A consumer that returns

**Problem.** Rounds count as undecoded work only while a consumer waits for them. So a stalled consumer that returned with 1.3 GiB put the node's total past its
bound in one step, and a full bound refused everyone: 37 of 41 other users.

We thought of capping what one stream or user adds to the total. Nine stalled users would pass that too. The refusal of everyone was itself the mistake: those
rounds are on disk already, and the light streams that the bound lets pass can add only a quarter of it. So a bound on work now stops heavy streams alone, and the code has one
condition fewer. A bound on unread bytes still stops everyone, since it stands for the disk.

## Descriptors and disk

A node took up to 4,096 clients whatever its limit on descriptors, and exited when the journal needed its next file. Clients now get half of the limit. Dropping
the *oldest* connection, as before, would have dropped the one producer that was working, so the idlest goes.

The bound on unread bytes was 8 GiB on any disk. It is now at most a quarter of what the disk has room for: unfinished windows may pass a bound twice over, and half of a journal may be
rounds that were already read. A node whose disk is short answers an `Open` with "unavailable", not "refused". Our first version refused, which would have let one full disk
fail an opening that its peers could serve.

## Files in `models`

A node removed every file there that no stream named, a user's own included. A name of 64 hexadecimal digits doesn't prove that a file is ours, so the magic is checked too.
The same pass notices a model that something else has removed, and saves it again or fetches it. Before, a cleaner that emptied that folder on every node left the rounds undecodable at the next restart.
