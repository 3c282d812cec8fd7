# Two histories

## The problem

The [eleventh fault check](fault-check.md#the-eleventh-check) left six findings, all from schedules in which most disks went back. The log's simulator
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
