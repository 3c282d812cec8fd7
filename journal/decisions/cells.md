# Cells, heartbeats and replacement

## Roofline

An idle node must send ten heartbeats a second to each of four neighbours and take as many, and sync three stamps. At about 30 µs for a wake-up with its
system calls, those 55 wake-ups cost 0.2% of a core. The figures below are five times that: the node's loop still ticks 100 times a second, and its
threads another 20.

## The problem

Every node greeted every member, every client pinged every node, and an etcd election made every node survey every other. An idle node took 5 to 7% of a
core among 25, and the simulator counted 363 messages a second for it among 25 nodes and 1,114 among 75. `up` stopped at 64 nodes. Four parts of a node and a client
each had their own rule for whether a node was away.

## Who remembers a disk

Heartbeats carry the stamps that expose an old disk, and etcd starts from a disk only after a majority of *all* nodes have compared it. With heartbeats in cells,
most nodes have nothing to compare.

| Option, judged on paper | Verdict |
|---|---|
| Voters go on greeting everyone | Five nodes' cost grows with the cluster, and the log would have to know who votes. |
| A starting node greets everyone, once | It reaches a majority of strangers who remember nothing, so it proves nothing. |
| Each report lists whom the node remembers | A majority of all could still leave out every witness. |
| **Neighbours speak for the rest** | Chosen. A node reports all others as compared once half its neighbours, itself included, are. The membership rules are unchanged. |

Cells of three are paired for this, since two witnesses are too few for a catalog that must survive two failures. The price is that after a total power loss a voter
needs half its cell. The first five nodes are both the first cell and the first voters, so that is usually the same condition as before. Until every node is upgraded there is one cell.

**Wrong guess:** that the log's list of members could simply become the neighbours. A check that arrived at the same time took a node outside that list for a stranger, so replicas in two cells never
heard each other. The simulator found it in 1% of its seeds.

Two nodes may disagree about whether they are neighbours, as when one has an older catalog. A node answers any heartbeat, but marks such an answer. Without the mark, two former
neighbours would each take the other's answer for a greeting, for ever.

## Placement

A client's streams should be in few cells: five clusters of five had a twentieth of the late streams of one cluster of 25 (see [scaling](../measurements/scaling.md)). But cells must also be equally full,
and streams open in a burst, before any has a load.

| Option, judged on paper | Verdict |
|---|---|
| Spread each model over all cells, as before | Even, but every client talks to every node. Jobs and older clients still get it. |
| One cell for each client | Ten clients on five cells often make 3, 2, 2, 2, 1. |
| Two random cells for each client | With ten clients, a fifth of the time some cell has too few of them. |
| Loads in the catalog | Exact, but each cell would write to etcd all night. |
| **Two random cells, and a third when one has far fewer streams** | Chosen. The catalog's counts are exact at the commit, and the client brings its cells' loads. |

The replicas must find the model, and the node that got it may now be any of 256. The stream's record names it.

## Replacement

A move is the log's joint move. A node knows nothing of other cells, so a spare chosen from the catalog alone may be dead too. The acting node first makes the next cell its neighbours,
and takes only lively ones. Four moves at a time keep the lag under 150 ms in the simulator while three machines of one cell die in turn. We didn't try other paces.

## Elections

**Wrong guess:** that opening waited for etcd's election, which takes 0.5 to 1 s. With a machine powered off it took 2 to 4 s. The supervisor took the endpoint away from the follower
at the first failed read, and gave it back only after a survey, which waits a second for the dead machine. It now leaves the node's own etcd in place through an election. Opening takes at most 1.03 s
under the simulator's faults.

Each node that missed the quorum also asked every other, with a thread for each: 65,000 requests among 256. Now ten nodes do, and the rest ask those ten.

## Results

`bench/idle_nodes.py`, one run each, on a shared 32-core Zen 5 VM with a load average over 100. Percent of a core for each node, with one unit.

| Nodes | The node and its unit | etcd | In all | Sockets of the median node | `up` | `status` |
|---|---|---|---|---|---|---|
| 10 | 1.18 | 0.79 | 1.97 | 69, a voter's | 2.5 s | 0.12 s |
| 100 | 1.12 | 0.18 | 1.30 | 24 | 6.9 s | 0.28 s |
| 256 | 1.57 | 0.18 | 1.75 | 25 | 26 s | 0.39 s |

With TLS, a node among 100 took 1.68%, and `up` 20 s. These are means. A voter's etcd serves a fifth of the cluster's reads, so its cost still grows: 1.6% among 10, 3.6% among 100 and 9% among 256. The rise of the node's own share at 256 is unexplained.
In the simulator an idle node sends 47 messages a second among 25 nodes, and 45 among 75.

A rolling upgrade of ten nodes of the first release, with `replicas = 5` and 400 streams at a hundredth of the night, lost and refused nothing.

## Opening and deleting

etcd's cost is mostly for each request, not each key. At 200 streams opened and deleted a second on three nodes, each follower made about 130 requests a second. While several requests
keep coming it now gathers them.

| Gathering | Cores at 200 a second (`bench/stream_churn.py`) | Median opening | `many-streams.toml`, 16,000 streams |
|---|---|---|---|
| None | 1.71 | 44 ms | 18 s |
| For 50 ms | 1.21, 0.99 | 134 ms | 61 s, at a load average of 159 |
| Up to 60 ms, until a lull of 12 ms | 1.14 | 105 ms | 18 s |
| **Up to 80 ms, until a lull of 25 ms** | 0.81 | 132 ms | 23 s |

Each is one run on three local nodes, of 8 to 10 s for the churn, with a load average of 70 to 140 unless it says otherwise. So differences of a quarter mean little. A sweep's callers all wait for their answers,
so a fixed wait only delays them; we can't say how much of the 61 s was that and how much the host. Most of the fall from 44 s is the sweep's, which now makes 256 calls at once. A node also visits each
active stream every 0.7 s instead of every 0.1 s, which we didn't measure by itself. While those 16,000 streams run, their lag is about 1 s.
