# Sweeps as jobs

**Roofline.** A job adds nothing to a round's path but its cursor, which grows from about 30 bytes to 1 to 2 KB a second: under 1 MB/s a replica
for the night's 400 streams, beside about 90 MB/s of rounds. A takeover can't be quicker than the silence that it waits for, 0.8 s, plus a poll, a round
trip to the other replicas and two synced promises: about 1 s.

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
| Where final tallies go | One result file, named by the record; the streams are deleted afterwards | Into the record, as each stream is deleted | With their histograms, 10,000 streams are 10 to 20 MB, and every node sends the catalog with its status. |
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

## Not done

- The lead is one process for all unlogged points. It handles four tallies a second for each core, so 800 cores should be light; that wasn't measured.
- Each vote is a new HTTP connection, with a TLS handshake. Keeping them would take a thread of each node for each of its peers.
- Devices aren't compressed. zstd takes the largest from 27 MB to 8.
- Streams are spread by their first replica, which is even for each model, and not by measured load.
- `--save_failures` for jobs.
