# Simulating a whole cluster

## The problem

The log and the catalog each had a seeded simulator. The node that joins them, the client's core and the scheduler had none, and the
late bugs were in those joints. The fault runner reaches them, but takes ten minutes for one pass, and can't replay a failure.

## Choices

| Question | Options | Why |
|---|---|---|
| How the node gets its world | **One `Machine` that makes each seam**; or a simulated copy of the wiring, as the catalog's simulator has | The wiring is where the bugs were. With `Machine`, `node.cc` and `control_plane.cc` themselves run. |
| The supervisor and the follower block on etcd | Rewrite them with callbacks; run them on fibers; or **run a step at once, and delay what it posts by the time that its calls would have blocked** | The first rewrites 600 delicate lines. Fibers need annotations for the sanitizers, and can't switch under a `std::mutex`. The third is 20 lines, and is a history that real threads can have. It loses interleavings inside a step, which the catalog's simulator has. The first two weren't built. |
| Units | A hash for the edges, as first planned; or **the real kernel on distance-3 codes**, with a cost model for the time | With real edges, the promises on the syndrome and the reference are judged too. The reference's answers are cached, since streams repeat 32 shots. |
| Framing | A real `FrameReader` at each end; or **one that cuts all frames as they are sent** | Each has a 256 KB buffer, which would be gigabytes at 1,000 nodes. |
| Where planted bugs live | Switches in the product; or **decorators at the seams** | The product stays clean. The cost is that they are cruder than real bugs, so real lines were mutated too (below). |
| Jobs | Put the generator on `Loop`; or **a stand-in around its state machines** | The generator is the sweep's threaded code. Its feeder and checker, and so resuming a real tally in mid-shot, stay outside. |

The real hot path gained only a virtual call for each reading of the clock. The pool still runs on Asio's own `post` and timer, through `IoLoop`, so that its timing didn't change.
One thing did change: fetching a model from a peer is now a state machine on the loop, where it held a worker thread and a private event loop.

## What it found

| Bug | How it showed | Cure |
|---|---|---|
| A batch as large as a stream's `unread_bytes` stopped the stream for good. The batch can't be discarded until its last window is decoded, and the rounds that would complete that window were refused. It needs `stream_unread_mib` of 4 or less. | 11 of the first 1,200 seeds, when a client caught up after a fault | A stream whose cursor is inside its oldest batch, and that lacks a whole window, may pass the bound by one batch's size. |
| The log dropped heartbeats from members outside its cell, taking them for strangers. Two changes that were each right had crossed. A stream with replicas in two cells lost a copy, and with two more down it stopped. | 14 of 1,500 seeds, all on ten nodes, minutes after cells were merged | The session, which knows the catalog, says who is a stranger. |
| A very slow machine that the lead visits first was dealt the same overdue lease for ever, so a job never ended. | 10 of 1,200 seeds | A machine that has just been late gets nothing on that visit. |
| A node with another cluster's disk, which was also full, never set it aside. It had halted before the write failed. | 1 of 1,500 seeds | Halt after the write. |
| Two classes were named `seamgrid::Outbox`, and two `seamgrid::Parts`, in one program. | The first file to include both didn't compile. | Renamed. |
| With a machine powered off, opening took 2 to 4 s. The supervisor published its endpoint only after a survey that waited for the dead node. | The lag test | See the control plane's journal. |

With those cured, seeds 0 to 10,001 pass, in four minutes on six busy cores.

It also found that [`machine replace` returned too soon](../bugs/membership/bug-a_replaced_cluster_survives_two_failures.md).

## Mutations of real lines

Each was made by itself, and then undone.

| Part | Mutation | Seeds that fail |
|---|---|---|
| Catalog | A copy takes a stream that is newer than itself for deleted. | The first |
| Catalog | A late opening ignores that its name was deleted. | 35 of 200 |
| Placement | A move skips its joint phase. | 1 of 200: acknowledged rounds are lost |
| Jobs | A lead adds a saved count to its own. | 3 of 600 |
| etcd's membership | A member resumes from data that is known to be old. | **None of 600.** Probably the simulated leader turns such a member away while any majority is up. The catalog's own simulator finds this one. |

## Messages as the cluster grows

Frames, new connections and control requests that a node sends in a second, with `replicas = 5`. "Busy" has a client for each five nodes, and a stream for each node.

| Nodes | Idle, before cells | Idle | Busy, before cells | Busy | The busiest node, when busy | A client |
|---|---|---|---|---|---|---|
| 25 | 363 | 47 | 1,743 | 604 | 690 | 2,950 |
| 75 | 1,114 | | 4,998 | | | |
| 1,000 | | 47 | | 611 | 1,528 | 2,981 |

The mean is flat. The busiest node has 2.2 times as many at 1,000, probably because clients choose their cells by chance. Most busy messages answer clients' pings.
etcd's own traffic isn't counted, and its five voters do serve all nodes. The run of 1,000 took 158 s of CPU and 3.6 GB.

## Machines that differ twofold

The first test of them asked for a lag under 50 ms, and that each slow machine decode under two thirds of what each fast one does. It was replaced by one at 1.5 times the load that allows 150 ms.
We ran both on seeds 0 to 11.

| Test | Worst lag | Shares |
|---|---|---|
| The first | 39 to 52 ms, over 50 on one seed | The bound holds on three seeds. |
| The second | 49 to 69 ms, and 193 on one seed | The slow machines have 24 to 35% of the rounds. |

The first test's lag is back, as the median of five seeds. Its bound on shares is back for the means of those seeds: a slow machine decodes 0.6 of what a fast one does.
It can't hold for each machine in each run, as a second model confirmed on the same twelve seeds: one busy stream is half of what a fast machine decodes, and clients move a stream only if that lowers the greater
load by a margin, since a move wastes work. Closer shares would be tuning for speed, and no promise rests on them.

## Wrong guesses

- Each request to a leaderless etcd first cost a full timeout. All of a step's requests happen at one instant, so an election of 0.2 s blocked a supervisor for 4 s, and opening looked
  broken with one node down. Such waits now overlap.
- Lag was first timed by a batch's last segment. After a takeover one batch holds many, which hid the wait: 570 ms showed for a gap that can't be under 800. It now times the first.
- Power losses alone found an acknowledgement before the sync only at seed 74. Replaying the replicas' disks in mid-run finds it at seed 0.
- A planted bug that drops the conditions of streams' transactions wasn't found in 100 seeds, since we thought that two nodes seldom write one stream at once here. They never do: a step reads and commits at one instant.
  The bug is planted in the catalog's simulator instead, whose steps interleave, and whose clients now ask a second node for some streams.
- A planted bug made the catalog commit for ever, and the simulator ran for ever with it. Stories now bound etcd's log.
