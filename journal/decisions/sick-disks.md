# Sick, old and foreign disks in the log

## The problem

The log survived crashes, cuts and wiped disks, in the simulator and on real machines. Faults that come from the disk's *contents*
were another matter. Each of these was shown on real nodes:

| Fault | What happened |
|---|---|
| Reads fail for 4 s, with a consumer far behind | Each node in turn took the error for damage, cut its copy short and saved that. 19.5 million acknowledged rounds were lost from whole disks. |
| One block can't be read at the start | It passed for the journal's end: 16 shots of 50. |
| A cleaner removes the files | Nodes acknowledged into removed files, and later served the stream as empty. |
| One bit flips on each of two nodes | Both gave up their votes, and the stream stopped for good, though each batch had two good copies. |
| A bit flips in a copy between nodes | 262 of 5,010 shots got other corrections. |
| A directory of an earlier cluster | Its cursors and rounds spread to the healthy nodes. |
| A copy made while the node was quiet | Nobody could tell that it was old. |
| A full disk or a cut link, and a restart of all | The healthy majority waited for ever. |

Most had one root: the only answer to any doubt was "this replica is lost, so discard what is doubtful". That is safe for a minority.
But a read error or a cleaner strikes every node of a machine at once, and flips add up over weeks.

## Damage

A committed entry is known by its running hash, which is in memory. So a bad payload needn't cost anything else: the replica keeps its
vote and marks the entry unreadable, and any bytes with the right hash will do, from a second read or from a peer. It needn't even tell a
failed read from a wrong one. Peers answer with the `Fetch` that repair already had.

That left the next start, where one checksum covered a whole frame, and a frame may hold any stream's promise.

| Option | Verdict |
|---|---|
| Free the damaged segment once it is mended | Kept, but not enough: flips that nobody noticed before a power loss still cost the votes. |
| A second checksum, of the records alone | Tells a payload's damage from a record's, but a flip in a record, or in a state, still costs every vote. |
| **Repeat the records in a trailer** | Chosen. No single flip costs more than one payload, and the first release skips it. It is about 50 bytes a batch, where a frame's padding averages 2 KB. The idea is CTRL's (Alagappan and others, protocol-aware recovery). |
| **Repeat each trailer in the next frame** | Added. A small frame is one block, trailer and all, and disks lose whole blocks. |
| Keep the entries that follow a frame lost whole | [Built later](two-histories.md#holes). Such a frame still marks every stream lost. |

A frame with bad payloads may be torn rather than damaged. It counts only if the journal went on after it, and a run that drops a torn frame
reuses its number, so the two can't be confused later.

A batch with no good copy anywhere would pin its segment, and so all later ones, until the disk was full. After 40 wrong reads its bytes are
moved as they are. One that can't be read at all does pin them; `status` names its stream.

**Mending hid a dead disk.** A test that made every disk unreadable failed once in CI: `status` never said so. After a quick restart two nodes
still had the batch in memory, since they hadn't saved its commit, so the third was mended at once, wrote it to the same bad disk, and showed as
`serving`. Killing two nodes just after the write repeated it in one try of two. A node now reads one mended batch back until the disk gives it.

**A read error at the start** could be taken for damage. But on one machine all nodes have it at once, and would all mark everything
lost. So the node waits 5 s and exits. The price is that a bad sector which lasts needs an operator, unless the running node met it first.

**Removed files** could simply stop the node, but then a cleaner destroys all copies at once while the bytes are still there, behind open
descriptors. The node writes them again. If the nodes were down, the loss is real, and the rule "all are blank, so the stream is new" no longer holds
for a node that has ever lost data, or whose saved catalog lists streams that its journal lacks.

## Stamps

A quiet node wrote nothing, so its disk's count stood still. No design avoids a write: a disk that records nothing looks the same
after a power loss as after a restore. A quiet node now syncs one block every 0.3 s.

**Wrong first plan:** to keep counting frames. With time in the count, an old disk that runs alone for a minute, and restarts, has passed
whatever its witness remembers. A list of recent runs would expose that, until a crash loop overflowed it. Instead the journal holds a count for each peer, which grows only
after that peer has compared.

## Waiting for a node that can't answer

A restarted replica waited for every node that anyone heard. We listed ways of being heard and never answering: a full disk, a node without the catalog, a link
that works one way, a crash loop. A flag in the heartbeat for each would have missed the next. One rule covers them: 20 requests in a row
unanswered, while a majority answered. It costs little safety, since the silent node's heartbeats still carry its memory of the others' stamps.
A cut link is better crossed than timed out, so messages go through a third node, and the peer behind the cut is heard before anyone votes.

## Openers and epochs

An opener outbid whoever fenced it, so one that woke from a pause evicted its successor. "Bid once" fails an honest opener that meets a dead
one's promise on a minority. Comparing ages needs clocks that run through a suspend. We use neither: whoever had opened the stream before this opener began
is no greater than what its first quorum of answers showed, so a greater epoch that has been *accepted* is a successor's. Two openers can also pick the same
generation, so a replica denies the one that comes second. A replica that has missed the successor entirely can still give the sleeper its promise, which
used to end both. An owner now outbids a rival of its own generation, and stops only if its quorum shows that the rival had opened.

## Each fault, put back

We put each fault back into the code, and ran the stories and the simulator's first 96 seeds.

| Fault | Seeds that fail | How | Stories that fail |
|---|---|---|---|
| A bad read cuts the replica short | 50 | Stuck for good | 3 |
| A bad bit costs the frame | 8 | | Yes |
| Removed journals make an empty stream | 23 | A producer resumes too early | 1 |
| A copy isn't checked | 25 | A round that nobody offered | |
| An append isn't checked | 49 | The same | |
| No identities | 15 | Another's cursor or rounds | 2 |
| Wait for all who are heard | 26 | The majority can't open a stream | 2 |
| That, and no way round a cut link | 48 | The same | 3 |
| No stamps when quiet | 0 | The simulator allows only old disks that the stamps expose | 3 |
| An opener outbids its successor; no bound on epochs | 0 | Its checker allows both | Yes; 1 |
| No scrubbing; a mended segment stays | 0 | | 1 each |

The last two at first passed their story, because the simulator's segments are so small that ordinary reclaiming read and replaced the damage.
With nothing put back, 3 of 18,600 seeds stalled. In each, a power loss had torn only a frame's trailer, a bit then flipped in that same frame, and the node held the last good
copy of a later batch. That is a frame lost whole, which we don't cover, so the simulator now damages batches only in frames that have their trailers.
**Wrong guess:** that an empty segment had hidden the frame after a damaged one. That could happen too, and is fixed.

The first release's three nodes were upgraded one by one under a sweep by the first release's client, with four consumers stalled: 540,000 rounds were due, acknowledged and delivered, none wrong or refused.

## What it costs

The commits before and after all of this ran `night.toml --scale 0.15` for 20 s side by side, on one loaded machine, five times. The CPU for each defect, of servers and clients together, changed by +2.8, +3.3, -0.1, +0.3 and -0.6%:
1.1% in the mean, for checks and identities together. The journal grew by 2 to 3%. That was before trailers were repeated.

## What a node does about each kind of damage

| Condition | What the node does |
|---|---|
| A read fails at the start | Tries again for a while. A node with peers then takes up to 64 bad blocks for damage, and keeps their segments in `aside-*`. One in or after the last frame counts as a missing frame. With more, or with no peers, it exits, having changed nothing. |
| A batch can't be read, or fails its hash | Declines to serve it, and keeps its vote and all else. It keeps trying the disk and its peers, and shows as `failing` if that lasts, or if the mended copy can't be read back either. |
| A segment's file is removed | Writes it again from its open descriptor: before the next acknowledgement if it is the current one, else at its next periodic check. |
| The last frame's batches are bad | Takes it for a torn write. |
| The last frame lacks only its trailer | Keeps it, and writes it again under the same number before any other. |
| An earlier frame is bad, but a copy of its trailer is sound | Takes the records from the trailer, and treats bad batches as above. |
| An earlier frame is missing, or bad with both copies of its trailer | Marks every stream lost, keeps the committed entries whose hashes still hold, and copies the rest. Those beyond a hole are kept until the stream votes again, and no segment is freed meanwhile. |
