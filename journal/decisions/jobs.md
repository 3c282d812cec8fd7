# Sweeps as jobs

**Roofline.** A job adds nothing to a round's path but a larger cursor, of at most 4 KB about once a second: 1.6 MB/s a replica
for the night's 400 streams, beside about 90 MB/s of rounds. A takeover can't be quicker than the silence that it waits for, 0.8 s, plus a poll, a round
trip to the other replicas and two synced promises: about 1 s.

[Hand-overs](hand-over.md) have since replaced the takeover by silence, and the way home, that this entry describes.

## The problem

The cluster survived two failures, and the night's sweep survived none: it was one process on its user's machine. That machine also sent every copy
of every round, so a large load had to be split by hand.

## What made it small

Noise is a function of seed and position, and a correction a function of the noise. So a tally at a position is a fact, and not a state that
someone owns. A cursor that only one replica has, or that a fenced generator wrote, is as true as any. That removed most of the planned machinery:

- Counts can be read from any node's own copy, with no quorum and no fencing. The furthest wins.
- Fencing is needed only so that two generators don't waste each other's work.
- The lead needs no election that is safe, only one that usually gives one lead.

## Choices

| Question | Chosen | Others | Why |
|---|---|---|---|
| Who has lost its generator | Each replica's time since any client spoke of the stream, put to a pre-vote | The nodes' failure detector, and an epoch that names the generator's node | A detector of nodes misses a generator that has hung or crashed, or that alone is cut off. Consumers already report to every replica ten times a second, so this needed no new message on a round's path, and no change to the log. |
| | | One replica's own silence, with no vote | With one cut link, two generators would take the stream from each other for ever. |
| | | The lead assigns streams | Its own machine's death would add an election to the 2 s. |
| Where final tallies go | One result file, named by the record; the streams are deleted afterwards | Into the record, as each stream is deleted | With their histograms, 10,000 streams are up to 40 MB, and every node sends the catalog with its status. |
| | | Keep the closed streams | Ten nights would use up a user's 4,096 streams. |
| Where lag figures are kept | In the cursor | In each generator, merged at the end | A killed machine would take its streams' figures with it, in just the runs where they matter. |
| Unlogged points | The lead deals leases, and nodes save the counted prefix | A stream without rounds for each point, and ranges as orders for units | Units answer to one node's scheduler, so a point couldn't use other machines without a second protocol. A prefix is a fact, so it needs no epoch. |
| | | Fixed lanes, each with a share of the stop rules | It needs no messages. But with both `max_shots` and `max_errors`, some lanes stop by one and some by the other, and the sum may meet neither. The last hard point would also keep only its own lanes busy. |
| What a lease returns | A tally, cut at the errors that were left | The list of failed shots, as on one machine | Near threshold that is a tenth of all shots, all through one process. Decoding the last lease twice costs a quarter of a second for each point. |
| At the stop | Every round that fell due is corrected | Abandon what is unsaved, as a sweep does | The counts would depend on whether an outage covered the stop. |
| Devices | Sent built, and checked by the generator | Send the circuit's noise, and build them there | It would free jobs from one version of the program. But the cache holds only built devices, and a restarted machine would build them all before it could take over. |

A generator runs the sweep's own `Feeder`, `Reader`, `Checker` and `BatchSchedule`. They gained a `resume` each. The ledger could already draw a
round again when it had no room for its digest, which is all that a successor needs for the rounds between the cursor and the log's end.

**`max_errors` goes only by the cursors.** If a generator's own checkers added to the count, as a sweep's do, shots that are decoded again after a move would
count twice towards it, and stop a point short. The price is that streams pass it by a few seconds of shots.

**Histograms in 4 KB.** Five of them, at 128 buckets a doubling, don't fit. Fewer buckets a doubling would blur the p99 that a run is judged by. So
neighbouring buckets are joined only while they hold under 4% of the counts above them, and always upwards. The tail stays exact.

## What went wrong on the way

- The first version failed a job if the lead couldn't load it, which let one machine that is short of memory break the promise. It now takes a majority.
- The first version sent every point's counts to every node and back each second, and each node synced them. At 10,000 points on 100 nodes that would be
  60 MB/s through the lead, and a sync beside every journal. Only unlogged counts are saved now, and the period grows with points times nodes.
- A device's stored form was made for a private cache, and a generator trusted its indices. One user's bad file could have crashed every generator,
  which hold the nodes' certificates. They are all checked now.
- A bid always had 4 s. After a power loss under the night's load, on five separate machines, each promise carried up to 8 MiB of rounds, and the bids
  were dropped and made again without end. Their time now doubles. The promises also queued without bound in the nodes, which is the larger cause.
- A first replica took its stream back after 30 s whatever its state, which in that same run could fence generators that were catching up. It now waits
  until the stream has kept up for that long.

## Measured

All on one 32-core Zen 5 that other work kept at a load of 50 to 140, so the times are upper bounds.

| Run | Result |
|---|---|
| `scripts/faults run`, five nodes with TLS: 29 faults, among them kills, pauses, cuts either way, empty, old, full and damaged disks, all nodes killed, and machines replaced | Nine jobs, each with the shots, errors and rounds of an undisturbed sweep. A job's longest move took 0.95 to 1.1 s in six, and 1.4, 1.8 and 2.0 s in three. Those met faults of two or of all nodes, and the last counts from a restart. |
| The same runner with a planted bug: a successor in mid-shot adds that shot to the tally | Caught at the first fault, as 168 shots for 166. |
| Two unlogged points of 32M shots on five nodes. The lead was killed, then all, and one disk was wiped | The same counts as one process. 43% more shots were decoded than counted. |
| One unlogged point, 15 s, no faults | 96% of the decoded shots were counted at d=5, and 94% at d=51; the rest were under way at the stop. At d=5 a CPU second did 95% of a sweep's shots. |
| Twelve unlogged points on three nodes | The nodes together wrote 53 KB/s. |
| 3,000 slow streams on 15 nodes with TLS and five replicas; the lead and another node were killed | The clocks started 3 s after `submit`, 400 streams moved, and all 1.2M rounds were corrected. |
| `night.toml` at 0.05 on three nodes | `submit` sent 370 MB in 14 s with the models cached, and the clocks started 13 s later. |

**A wrong guess:** that a TLS connection for each poll would cost a few percent of a core. With a job of four idle streams it took a generator and its node to 10
to 13% and 12% of a core, and the lead 5% more for five nodes, which would be a whole core at 100. With the connections kept open, those are 5.5%, 6.6% and nothing that shows.
A node without a job took 2%.

**Found by the simulator:** a very slow node was dealt its own overdue lease again and again, since the lead visits nodes in one order. A node that is late now gets
nothing on that visit.

## Not done

- The lead is one process for all unlogged points. It handles four tallies a second for each core, so 800 cores should be light; that wasn't measured.
- Each vote is a new HTTP connection, with a TLS handshake. Keeping them would take a thread of each node for each of its peers.
- Devices aren't compressed. zstd takes the largest from 27 MB to 8.
- Streams are spread by their first replica, which is even for each model, and not by measured load.
- `--save_failures` for jobs.

## Ninety minutes on five machines

`night.toml` as a job on five virtual machines of 8 cores, with a node killed, paused or wiped every 3 minutes, 29 times. It began on a build with [the routing storm](routing.md#a-storm-on-separate-machines), and from
minute 43 on each node that restarted had the cure. All 10.8 billion rounds were corrected, and none wrongly. The job ended 35 s after its clocks.

A node's disk stayed at 1.3 to 1.55 GB, its generator at 570 to 820 MB, and its own memory at 300 to 770 MB, highest while it was behind. **Lag did not stay level.** The median was 26 ms, but each two minutes' p99 was 0.2 to 20 s until
about minute 73. From then on 64 streams fell more than a minute behind, and at worst 7, and caught up only when the clocks stopped. We haven't traced it. It looks like the slow state that [the fault check](../measurements/fault-check.md) reached with denser faults.
