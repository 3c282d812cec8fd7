# Two histories

## The problem

The [eleventh fault check](../measurements/fault-check.md#the-eleventh-check) left six findings, all from schedules in which most disks went back. The log's simulator
had never gone there, since its checker knows one history. We wrote a second, `log/sim/rollbacks.test.cc`, that asks less: after such a loss the
replicas must agree again, with a cursor inside the log, and from then on a minority's old disks must change nothing. Those disks may come from the history
that was given up, which is what we hadn't thought of. Every replica took promises, cursors and rounds from any other, even one that knew it was old.

## Who has a say

| Option | Verdict |
|---|---|
| Number each history, and raise the number in `recover` | Not built. When all disks go back together, nobody runs `recover`. |
| The better epoch wins, by itself | Not built. It would delete an intact disk's acknowledged rounds without a word. |
| A majority of voters always wins | Only against a lost replica. Against a whole one, the voters may be the old disks. |
| **A lost replica has no say; whole ones that contradict each other wait for an operator** | Chosen. A minority still needs nobody. |

Each of these was then found by the new simulator, in the first 300 to 3,000 seeds:

| Found | Cure |
|---|---|
| A disk from the abandoned history had higher stamps than the present one, and accused the intact nodes | Stamps start from the calendar. The leap of 2^32 after an accusation undid that, so it is kept only for a clock that went back. |
| An old disk answered as whole before it had heard that it was old | The request carries the stamp. |
| Old disks that had resumed kept their votes when the witness returned | A vote won on a disk's own word is lost with it. |
| A voter's answers were ignored for ever, since the other history had given it a higher incarnation | It is told. |
| A producer waited for ever, on replicas whose incarnations or logs had gone back | A quorum of such answers starts a new epoch, which shows the loss. |
| The cursor with the higher version was behind the log's start | A lost replica keeps its own until its fate is decided, and `recover` takes the furthest. |
| A lost replica with the longer history waited for a voter that never heard it out | The voter's history goes on. |

2 of 4,000 seeds still end with a cursor behind its log's start. In the one that we traced, the copies were under a second apart, so no node knew that any
was old, and one history had been trimmed past the other's end, so no mark could be compared. The consumer gets an error. We found no test for it that a
healthy cluster can't also meet.

## A cursor past the end

| Option | Verdict |
|---|---|
| Never save a cursor beyond the replica's own log | Not built. A replica that lags would hold up confirming, or trim without its cursor. |
| Move the cursor back | Its tally would count those shots twice. |
| **Move the log on to the cursor** | Chosen. The missing rounds were delivered, so nothing is lost. It needs `recover`, since stale answers can look the same. |

## A stream that no catalog names

| Option | Cost to an opening |
|---|---|
| Save the catalog before the first vote | Two syncs of the whole catalog |
| Read etcd's files in `recover` | None, but the intact node's etcd may lag, and it needs a reader for their format |
| **Put the stream's record in its state in the journal** | Chosen. No sync is added. Each saved state grows by the record, roughly 150 bytes. |

The journal also notes the saved catalog's revision, so a `control/` that goes back alone is known to be old.

## Holes

A frame lost whole cut each of its streams short there. With a hole on every node, the best log ended at the latest first hole, though every batch had a good copy.
A stand-in entry for the hole has no extent or hash, which every use of a replica relies on. So the entries beyond it are held apart, and joined on when a
peer's copy reaches them and their hashes follow. The price is that the node frees no segment while such a stream waits.

## The rest

- **The stream that couldn't be opened (seed 1227)** was empty, and its model had been on one disk only, which went back. A producer supplies it. The
  consumer's error now says so, where it blamed the cluster. A producer that was already running waits until another opens.
- **The old disk that voted (2056)** dropped the heartbeats of machines that it didn't know. It now reads their stamps. `recover` also waits for each node to
  settle before it sees no need.
- **Every disk from before a replacement (2046).** `recover` now gives the streams of a machine that is silent and not in the cluster file to one that is new.
- **Raft doesn't notice every fork.** In two fresh runs (seeds 4016 and 2008), both histories had elected a leader in the same term. Members with different
  entries then served together, each node content with its own etcd, and `recover` saw no need. The commands now compare the nodes' marks.
- **Empty newcomers vouched for disks from before the growth (6103).** Two old disks and two empty machines made the majority of five that may resume.

## Schedules on real nodes

The authors ran these, on a machine at a load of 80 to 170, as the fixes came.

| Seeds | Code | Failed |
|---|---|---|
| 3001 to 3060 | The first fixes | 3, all in the seconds when we relinked the clients' library under them |
| 2041 to 2080, `--change_machines` | The same | 2046, above; 2050, where the player stopped a `vfork`'s child before its parent |
| 4001 to 4030, etcd 3.4 and 3.5 mixed | With the cure for 2046 | 4016, above |
| The eleventh check's 1041, 1054, 1183, 1193, 1197, 1227, 2008, 2046 and 2056 | The same | 2008, above |
| 5001 to 5060; 6001 to 6020, `--change_machines`; 4016 five times; 2008 twice | With the marks compared | None |
| 6103, `--change_machines` | With its cure | `recover` didn't name a stream. It now names all when it finds new machines, and the seed then passed. |

## Each case that the log handles

| Case | What happens |
|---|---|
| A replica is lost | No other takes its promises, cursor or rounds. If it rejoins through voters, it drops whatever they lack or contradict. |
| A replica won its vote on its own disk's word, and the disk then proves old | It is lost. |
| Two whole replicas have committed different entries, as their marks show or one's more rounds in fewer entries, or the best cursor is past the best log | They wait for `seamgrid recover`. |
| A replica's log starts after the voters' ends, and a later writer has opened theirs | No mark can be compared. The voters go on, and it waits for `seamgrid recover`. |
| The latest cursor is behind what was released or discarded | Each replica that knows waits for `seamgrid recover`. If no copy of the released cursor is left, the stream goes on from its position, with an empty state. Rounds that a full disk had freed are copied back, or else it goes on from the first whole shot. |
| A replica has missed a recovery, and the voters have discarded the rounds at its end | No mark can be compared, so it reports the stream as given up. Each replica saves the last recovery after which its log was seen to be the voters'. For one that an earlier release saved, that is the last in the node's own copy of the catalog. It does the same if a quorum says that its disks have gone back. |
| The same, but the old disks have caught up since | Each node tells its peers the stamp at which it was last found old. A whole replica reports the stream if it last saw a quorum before those stamps, unless it knows the voters' last *resumption*. That is a number which grows, with the calendar and random bits, whenever a replica rejoins without enough voters. It passes from one replica to another only with the log. |
| A replica has missed a resumption, and a copy would skip its entries or replace its tail, or a writer would | It rejoins first. It drops them if the source had committed as many before it resumed, which replicas remember for eight resumptions. So it does if enough of their other *holders*, the replicas of that time, answer to meet every majority, and none is old. Otherwise it sets them aside, logs whom it waits for, and catches up. |
| It has set them aside in this way | It reports the stream once most of the holders have been found old or removed from the cluster, even after a restart. If that can no longer happen, it reports nothing, and the copy stays. |
| A release may be another history's | It discards nothing until a cursor's mark or a peer's log shows whose rounds were read, unless the disk is full. |
| A replica gives up committed entries | It first links its segments into `journal/aside-*`. |
| `seamgrid recover` runs | Lost replicas count too, and one whose disk is stuck answers as a lost one, without saving. A history that a replica still votes for goes on, or else the one with more entries, with the furthest cursor of its own replicas: each takes a cursor only once it has that one's log. If that is past its end, the log skips to it, and ends the shot there. |
| A writer speaks whose opening the replica never saw | The replica disowns it, and asks its peers. A majority that does so proves a loss, as after a restore. |
| A majority no longer has what it acknowledged, or has entries that are neither the writer's nor the nodes' seal | The writer stops for good, and says so. |

If the stream has also moved:

| Case | What happens |
|---|---|
| A node has left the stream | It keeps its copy and the model, without a say, until a majority of the new ones vote and have committed as much. If their mark at that point isn't its own, it reports the stream as given up. If it has missed a resumption, it weighs its entries [as a replica does](../../docs/internals/log.md#after-a-majority-has-gone-back), and offers a lost tail to the next recovery. |
| The new replicas are lost | `seamgrid recover` has them hear such former holders too. |
| They vote without its rounds, since a recovery ran while it was away | It reports the stream in doubt. The next recovery completes the stream from it, unless that has other rounds by then, and else sets its copy aside. |
| A recovery left the catalog with an older placement than a journal's | That replica reports its own, and takes no later one, which would come from the wrong replicas. The next recovery puts it right, with listed replicas in the places of machines that are gone. |

A node whose journal has another identity stays silent until it has read the catalog. It then moves the segments to
`journal/aside-*`, which you may delete, and starts afresh. The first release's journal has no identity. It takes that of the catalog
beside it, if that is of the first release too, and is otherwise set aside. If only one stream's token differs, the node takes the
catalog's stream in its place, and links its segments into such a folder, so the other's rounds outlive them. No command reads those.
The journal keeps the records of up to 256 streams that were *given up* in this way, and counts the rest, until `seamgrid recover` has named them.
