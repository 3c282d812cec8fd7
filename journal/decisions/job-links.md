# Jobs on lasting links

## The problem

The lead, the generators and the nodes polled each other over HTTP. That was found by reading, and confirmed where it could be measured:

- Each generator polled its node ten times a second, and each poll visited every stream on the loop that carries the rounds. Each of the lead's visits did so again.
- A vote on a takeover took a thread and a TLS handshake, just when a machine had failed.
- The lead told every node every point. To bound that, it told them less often: every 4 s at 10,000 points on 80 nodes, while `max_errors` assumed that counts are 4 s old at most.
- The simulator ran a stand-in of 226 lines. The real lead's election, holds and changes ran only in tests with real processes.

**Roofline.** What must move each second is one tally for each replica, to the lead, and one for each point, back to that point's replicas. At 10,000 streams with five replicas and about
30 bytes each, that is 1.5 MB each way. Telling all nodes all points is 80 × 10,000 × 30 bytes, or 24 MB. A node's loop needs to touch only streams that have just had a batch.

## Options

Only the chosen ones were built. The others' figures are arithmetic.

| Question | Chosen | Others | Why |
|---|---|---|---|
| How generators reach each other | Through the other node's own port, which passes the mail on | A port for each generator | Cluster files and firewalls would have to change, in a live upgrade. |
| | | The node hands the accepted socket to its generator | A TLS session can't follow it, and the node must read the `Hello` to know whose it is. |
| | | Over the nodes' own links, with a relay at each end | Mail would wait behind up to 64 MiB of repairs, and take two of the nodes' turns instead of one. |
| Whom the lead talks to | Generators | Nodes, as before | The node would need a second loop for the lead's reads, or do them on the one that carries rounds. The price: a node without a generator no longer counts towards the lead's majority. |
| How changes are found | The generator numbers them, and the lead names the last that it heard | A queue for each lead, with acknowledgements | Leads come and go, and two may overlap. With numbers there is no state for each, and a lost reply needs no rule. It also replaced reading all progress back every 10 s. |
| Who is told a point | Its streams' replicas, or seven keepers, and the lead's own node | All nodes, but only changes | Every clocked point changes every second, so that saves nothing on a night. |
| How `job wait` and the page get all points | The node asks the lead's node | The lead sends totals | The page draws each point, and released clients sum the points themselves. |
| Where the lead runs | A loop of its own | The generator's loop | Summing 10,000 streams takes about 0.1 s of each second, and a hand-over waits for that loop. |
| Ending a run | The same requests that users make, once | More mail | It works with nodes whose generators are down or of an earlier release, and keeps the rule that a cancelled run waits for a majority of each stream's replicas. |
| A mixed cluster | No code: an earlier node never says that it has a generator | Speak both protocols until cluster version 3 | That keeps all of the polling. A job may wait while neither release has a majority. Nodes only go on giving `unused_ms`, which earlier generators vote by. |

## Measured

On a 32-core Zen 5 that other work kept at a load of 70 to 150, so times are upper bounds.

`build/src/job/job_perf`, for one second of leading, with the generators' answers made on the spot:

| Nodes | Points | The lead's time | Sent | Received |
|---|---|---|---|---|
| 5 | 400 with a stream | 6 ms | 55 KB | 51 KB |
| 80 | 10,000 with a stream | 192 ms | 1.7 MB | 1.4 MB |
| 80 | 10,000 unlogged | 771 ms | 1.1 MB | 0.12 MB |

So the traffic is at its roofline. With 10,000 unlogged points the dealer is near its limit, since each of 320 deals a second looks at every point. It did so before.

In the simulator, on seven nodes, counts come again 2.3 s after the lead's machine is killed, 1.5 to 2.5 s after its generator ends, and 4.1 s after that is paused. One second of each is the new lead's wait for its first count.

A cluster of 843e18f with TLS was upgraded node by node under a job, which ended with an undisturbed run's counts.

## A quick start

`bench/job_start.py --nodes 3` submits `night.toml`, with 90 models of 484 MB that are already built. All three nodes shared four cores, so the start is bound by their sum.

| | `submit` | From then to the start |
|---|---|---|
| Before | 7.9, 12.7, 12.5 s | 16.1, 17.0, 18.4 s |
| After | 3.8, 3.1, 5.9 s | 14.0, 14.1, 15.8 s |

| Change | By itself |
|---|---|
| `submit` checks models on all cores, and keeps 12 copies of pieces under way | All of its gain, since its CPU time only fell from 6.3 s to 5.9. The two weren't timed apart. |
| Dial's buckets for the junction tables, instead of a heap that took every edge | 3.31 CPU s to 0.89 on each node, with the same bytes for all 90 models |
| A device's model is validated once instead of twice | Not timed alone. Validation was 7% of all CPU time. |

Before these, the start took 53 CPU s in all: 20% for the kernel's tables, 16% for the junction tables, and 15% for copying and fresh pages. **A wrong guess:** that the start waited for polls. It waits for each
node to build the tables of every model, on four threads. That, and writing each model a second time into the node's store, is what is left.

## What went wrong on the way

- The simulator's network ignores ports, so the first tests of cut links cut nothing, and passed. One that counted what a node was told showed it.
- The real tests cut control ports, which no longer carry the lead. Their fault now cuts the generators' links too.
- The lead catches whatever saving a result throws, and so swallowed the simulator's verdict on a wrong one. A planted double count showed as a job that never ended.
- The run that was furthest behind was told first. One too large to tell between two counts then stayed so, and held up all others. A model that wrote none of the code, and asked for a test of several runs, brought that out.
- With the real lead in it, the simulator found that [one that keeps being stopped](../bugs/jobs/bug-a_lead_that_is_stopped_again_and_again_stops_no_job.md) ended no job.

## Not done

- Every node fetched, and every generator loaded, all of a job's models, until [a later change](../measurements/many-streams.md).
- A host works out its generator's part of the catalog from all streams at each change. That is off the node's loop, and takes a tenth of a thread's time at most.
- If all seven keepers of an unlogged point are away when a new lead begins, and so is the last lead's node, the point is counted again from its start.
- Nothing here has run on more than 20 simulated nodes with a job.

## The links and holds in full

They are in [the internals](../../docs/internals/jobs.md#links-and-holds).
