# The catalog on old, foreign and damaged disks

## The problem

The first design treated every restart as a lost disk: give up the member, wipe, and copy the leader's store. Without a quorum, the
freshest disks resumed. Checks on real nodes showed four ways in which that lost data.

| Fault | What happened |
|---|---|
| One old disk, and an intact node slow to return | The old disk made a quorum with a lagging one. The intact node then wiped the only newer data. |
| Two of five from copies made when there were three | They were a quorum of the cluster that they remembered. |
| One flipped bit in the leader's store | A rolling restart copied it to every node, and wiped the sound copies. |
| etcd 3.4 beside 3.5 | Once the 3.4 member had left, the cluster's version rose, and it could never join again. |

A node also accepted a forked catalog as soon as its revision had caught up, and then discarded the streams that the fork lacked.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Who knows that a disk is old | The log's stamps, which now advance on an idle node too | Stamps of the control plane's own: a second heartbeat and a second sync for the same fact. The price of sharing is that a wiped journal also costs the node its etcd data. |
| Restarting into a live quorum | The quorum commits one write first. Every earlier entry is then on a majority of the others, so even a disk that has forgotten some does no harm. | Wiping, as before. It is what spread the damage. |
| Copies from before growth | A node in the cluster file that the disk never knew counts towards the majority | A majority of the file alone: a stale file would stop an intact majority. Waiting longer: no wait is long enough. |
| Telling a fork | A random mark with the first write of each Raft term, as in Raft's log matching | Comparing records: a fork that deletes enough streams hides the missing ones. We kept it as the check for damage. A mark at each resumption: someone must write it before anyone else writes. |
| Checking a store | Read all of it, and check it against checksums and the node's copy | etcd's own hashes: they say that members differ, not which is right. |
| A lost catalog | An operator's command, from the nodes' copies | Founding again by itself: an absent disk may be the newest. |
| Ids after a recovery | A base that is added to etcd's revisions | `etcdutl --bump-revision`, which etcd 3.4 as Debian has it lacks. |

Only the chosen ones were built.

## What the simulator found

It runs the real supervisor, rules and follower. Other nodes act between any two of a node's requests, and a node can crash there.

- **A damaged voter stopped too early.** It asked whether the others would be a quorum once it was removed, but they must be one to remove
  it. It resumed and stopped in a loop.
- **A disk was accused twice.** A peer that was away while the disk was made good remembered a later stamp than the first accuser did. After
  a power loss, an intact majority then waited for ever. This hit 11 of the first 60 seeds, in a model of stamps that made it likelier than
  it is. A node's stamp now leaps when it is accused.

3,000 seeds pass, from five ranges. Taking a safeguard away is found after this many seeds:

| Taken away | Seeds | Seen as |
|---|---|---|
| Heeding the stamps | 23 | An id given out twice |
| The cluster file's new nodes | 28 | A stream discarded |
| The terms' marks | 1 | A node stuck beside a fork, with no call for `recover` |
| Checking the store | 2 | Damage that stays |
| Comparing etcd's versions | 7 | A node locked out, with no cure named |

The second was missed in 500 seeds until stories began with a backup and then growth, and restored several nodes from it.

## After the eleventh fault check

- A replica of a stream that the catalog lacks waited for peers that never had it, so its node stayed `catching_up` and `recover` timed
  out. Such replicas no longer count. Nodes report them, and `recover` prints their ids.
- Those streams were still lost then. [Two histories](two-histories.md) has the cure, and those of that check's other findings.
- `recover` believed a node that had yet to notice the loss of its quorum. While too few nodes have a disk that can vote, it now watches
  a serving etcd for up to 20 s before it calls the catalog sound.
- A running replica that had only heard of rounds, which were then lost with both other disks, stayed `catching_up` for ever. It now
  forgets what its peers had committed when losses are accepted.

## Known gaps

- Real etcds were 3.4.23 and 3.5.30, alone and mixed. No 3.6 or 3.7 was at hand, so their flags come from etcd's own notes, and are
  tested only against a script that refuses the dropped ones.
- If only `control/etcd` goes back on a majority, the nodes' copies show the fork and `recover` mends it, but nothing prevents it.
- For a second or two after a recovery, the new etcd has one voter.

## What is latest in a recovery

Each stream gets its latest placement from any copy, or from a journal whose move an earlier recovery missed. If that names a machine that is no member, a member
takes its place, unless the cluster file still has it. No member is new afterwards. An old cluster file mustn't be taken for a later one. So the catalog keeps the ids of removed machines,
and no silent member loses its place while a running node has it in its own file, or has heard it since it started.

Revisions then leap by over 2³², so no id comes twice. A stream whose id lies in the leap, and that wasn't kept, never counts as deleted, so its rounds stay
in the journals for a later recovery. Nor does one whose id another history gave out. A journal saves the [mark](../../docs/internals/catalog.md#forks) of the term that created each stream,
and a recovery keeps the last 128 earlier marks to compare it with. Where either mark has been forgotten, the id alone decides.

A user's record names the certificates that it has replaced, so the latest is known in any set of copies. Release 0.2.0 names none, so a recovery also dates
each key that it restores: another key is later if its copy's history went through that revision. Each of a user's limits has a date, and the latest holds. A node that returns adds what it alone knows.
A machine's revocation names its node, and is taken from any copy unless that node is a member which may still use the certificate.
It is then *deferred*: the catalog keeps it until that member runs with another certificate, or is removed.

Two recoveries from the same old copies are kept apart by the clock, so they give out no id twice either. `recover` doesn't wait for a minority whose disks are full.
