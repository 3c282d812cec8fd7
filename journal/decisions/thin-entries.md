# Thin entries: a majority gets the bytes, and the rest only marks

## The problem

On five separate machines at the big night's load, the node, the client and the network took about 2.9 of each machine's 8 cores, and decoding 2.3.
That network costs CPU by the byte. A bare prototype spent 1.66 cores on five copies, and 1.16 on three. The promise asks only for a majority.

An earlier try, [resting the last replicas](../measurements/log-traffic.md), left them with nothing. To wake one, it had to copy all that was unread before it could vote.
A log's marks are tiny, and a replica that has them can take the next entry at once. So the others get *thin* entries, which have all but the bytes.

## Which entries may be thin

| Option | New safety rules | Verdict |
|---|---|---|
| One shared log for a machine's streams, with gaps | Fifteen, in the table below | Rejected on paper. |
| Any entry may be thin. All replicas get each append at once, and three with its bytes. | Four. Votes count bytes and not marks. Recovery takes the union of a majority's bytes, and cuts at the first entry that nobody had. | It passed Spin without damage, moves or cursors. But it changes what a vote and a promise mean. It also needs a way to add bytes in the middle of a tail, and has five messages for each batch. |
| **Only a committed entry may be thin.** | Three, and none is in Paxos | Chosen. |

In the chosen design, the replicas without bytes are Paxos's learners. They hear of an entry after a majority has synced it. So every uncommitted entry has its bytes, and votes, promises and recovery are what they were.
Marks can also wait, and go several in one message. To cover a late holder, the writer sends one ordinary append, with the waiting marks and then the whole tail.

Its price is that two of five replicas are up to 50 ms behind. After a writer dies with its machine, one of them must copy those few entries before the heir has a majority.

The rules:

1. **A thin entry is committed.** A replica takes no other.
2. **A replica wins its vote back only with all unreleased bytes.** It can't know which it had. The voters that lack an entry's bytes are thus always a minority, so every majority of voters can give them.
3. **A move ends only once a majority of the new list has all unreleased bytes.**

`spec/thin.pml` has these, with a lost disk, a move, a cursor and a damaged copy, and five planted bugs.

## The shared log's fifteen holes, for this design

| Case | Here |
|---|---|
| 1. Commit | By stream, as before. |
| 2. Trimming | Logs have no gaps, and a thin entry is trimmed like any other. Only a release makes bytes needless. A replica's own cursor doesn't, since a majority may never save it: Spin finds that loss. |
| 3. Damage | Recovery never cuts for lack of bytes. An unreadable copy stays a holder's, and is mended only from bytes that match its hash. A thin entry's record ties its hash to the one before, so replay can check the chain across a missing frame. A batch has three copies to lose, and not five. |
| 4. Moves, drains | Rule 3. The writer holds back the end of the move, and not its commits. Making replicas withhold their votes, as they do for a missing model, would have been one line, but would stall each stream that is shed. |
| 5. Wipes, rollbacks | Rule 2, after every start, since any disk may be an old one. The bytes come from any peers, and incarnations void earlier votes as before. |
| 6. Late hedges | A hedge is an append, with its epoch, token and marks. |
| 7. Power loss | Tails are whole and bounded as before. Any majority of intact disks has a holder of each entry. |
| 8. Cursors | A cursor needs its rounds committed, and marks do for that. The writer sends waiting marks before each cursor. |
| 9. Idle replicas | They hear the writer as often as shared commits had them do. A reader on a thin replica, such as an heir's, fetches the bytes from where it starts. The writer sends all later ones there. |
| 10. Successive failures, `recover` | By rule 2 a wiped holder is a holder again before it counts as serving. Replicas also fill when a peer is absent. If all holders lose their disks, the stream is in doubt. `recover` then drops the rounds up to the last that nobody has, and the job runs that stream again. Cutting the log's end instead would have made a second history. |
| 11. Shedding, large cells | Holders are chosen by stream, from its own replicas. |
| 12. Other sizes | The protocol takes any majority. Jobs use it from five replicas up, since two copies of three leave none for a lost disk and a bad block together. |
| 13. Full disks | The journal and its reserve are unchanged. Filling stops when copying does. A full holder is late, and is covered. |
| 14. Quotas | A thin entry is charged its whole size, so bounds mean what they did, and filling passes none. |
| 15. Upgrades | Writers go thin only at cluster version 6. An older program would find that a thin entry fails its hash, on the wire and on the disk, so it can't take one for an empty batch. Nodes take thin entries only for jobs' streams, which users can't write. |
