# Racks

## The problem

Cells were consecutive ids, and people number machines along their racks. Of the 13 racks of three consecutive ids among 15 nodes, nine stopped a third of the streams.
The voters were nearly always nodes 0 to 4, and so one or two racks. Several nodes on one machine were as bad.

## Bounds

With 80 machines in eight racks and 10,000 streams, a machine holds 625 copies. Losing a rack takes 6,250, so that is the fewest moves, and leaves 714 for each survivor.
Giving such a cluster racks takes 40,000 moves if each changes one replica. A node needs four peers while its streams stay in one cell of five.

## One measure

Cells, new streams, spares, drains and voters all go by the pairs of nodes that share a machine, and then a rack. That count is convex, and machines nest in racks.
So the greedy choice is the best, any other set can be improved by one swap, and moves that must lower the count can't go in circles. `spread.test.cc` checks the first two against brute force.

| Option, judged on paper | Verdict |
|---|---|
| Refuse a cluster with fewer than five racks | Most have fewer. |
| A limit of copies for each rack | Needs a second rule for machines, and a third for when a rack is down. |
| Cells in the catalog | They would stay put as machines come and go, but every change of members would have to mend them. Streams don't follow the cells anyway. |
| Cells as wide as there are racks | Spares are always in the cell, so load stays even. But a node has seven peers instead of four all night, and its loop is the bottleneck. |
| **Deal each rack round cells of five** | Chosen. If a rack has more than its share, there are fewer and larger cells. |

A crowded stream moves by one replica at a time, towards the cell of its first. Moving at once to the new cell would take a quarter of the moves, but a majority of the new list would be
newcomers, for whose copying the stream would wait. We didn't build that.

## Who takes a lost rack's copies

`rack_load.test.cc` runs the real placement and 80 real replacers on a catalog in memory. The figures are the fullest machine's copies over the mean, and the mean number of peers.

| Cells that stand in | Dealt in order: after a loss | Opened without a rack | Peers | Dealt in strides: after a loss | Opened without a rack | Peers |
|---|---|---|---|---|---|---|
| 1, as without racks | Some streams found no fifth rack | 2.60 | 4.6 | 1.17 | 1.27 | 6.9 |
| 2 | 1.76 | 1.80 | 5.1 | 1.10 | 1.15 | 8.0 |
| **4** | 1.29 | 1.28 | 9.1 | **1.04** | **1.05** | **13.1** |
| All 15 | 1.03 | 1.01 | 32.1 | 1.08 | 1.01 | 28.8 |

**Wrong guess:** that four cells would do by themselves. Dealing in order gives neighbouring cells the same racks, so the stand-ins had lost a machine too, and most of the rest were ruled out.
Dealing in strides of about three eighths of the ring mends that. Without a loss, every variant has 1.00 and four peers.

The replica with the lowest id used to act for all of a cell's streams, four at a time: 157 rounds of moves for 625 streams. Now each stream's first lively replica acts, and it takes 43.

## Who says which rack

**Wrong guess:** that a starting node should have the last word on its own rack, from its cluster file. Two of the first 3,000 seeds of the simulator had a node read the catalog late,
and undo a later command with its old file. Any restart with an old file would have done the same. Files now only fill in what the catalog lacks. They do so for all nodes at once,
since racks that arrived one restart at a time would move streams for each wrong picture in between.

## Results

`bench/lost_machines.py`, on 18 local nodes in six racks with `replace_after_s = 20`, under a job of 54 slow streams. Each is one run, on four cores of a machine with a load average over 100,
so they say nothing about lag. Every run delivered all its rounds, with none wrong or refused.

| Run | Streams as spread as they can be | A new job | The longest lag |
|---|---|---|---|
| One rack paused | 21.4 s | Its clocks started after 7.7 s | 0.5 s |
| Two racks killed | 26.0 s, in four racks | It had shots after 4.5 s | 1.0 s |
| Given racks | Within 35 s, as were the voters | | 0.6 s |

A later run with `--slow` also stopped a machine of another rack for 40 ms of every 100. It held by `bench/holds.py`, its streams were spread after 21.9 s, and a new job started after 7.4.

With [the present takeover](hand-over.md) and a thread for each node, a rack was paused for 12 s and restarted, while a machine of another was slowed by 40%. The job had 82 of the night's streams, up to distance 27.
It held for two racks at a scale of 0.3. For a third, at 0.4, three streams had up to 1.3% of 26 s late. The longest gaps were 375 to 448 ms.
In three more runs of `lost_machines.py`, one with two racks lost, no stream stopped, all were spread after 21.4 to 22.2 s, and a new job started after 8.1 to 8.8 s.

In the simulator, making good a lost rack adds at most 22 ms of lag to 18 streams and 26 ms to 180, and being given racks 3 ms.

**Wrong guess:** that placement was all that a new job needed. Beside a paused rack its first shots showed after 31 s. Its files were sent to consecutive ids, with 10 s for each round that met a silent one,
and fetched from consecutive ids, with 2 s for each. An upload now asks first who answers within 0.4 s, and a fetch goes in random order with that timeout before it waits longer.
`submit` still spends 2 s on the silent nodes' status, and a second on each of two surveys.

Stories have racks, are given others amid faults, and lose one or two for good. The simulator finds a planted placement that ignores racks at seed 5. The catalog's own simulator passed 700 seeds, three in seven with racks.

[Placement by work](placement-by-work.md) has an entry of its own.

## Left open

- A machine that returns after it was replaced gets only new streams, those that need its rack, and the larger ones of a busy cell.
- Without `replicas` every node has every stream, so racks spread only the voters.
