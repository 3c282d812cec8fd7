# Decoding one stream on many machines

**Problem.** Hardware makes a round each microsecond. On five 8-core machines, d=15 held that clock, but d=27 at 0.3% and d=51 at 0.1% fell about a second behind, and 38 and 71% of their rounds were refused.
One stream has one writer, one group of replicas and one decoding node. At d=51 that is 121 to 480 million defects and 107 to 296 MB a second, which take 8 to 53 cores to decode.

**Choice.** Stripes of time go in turn to K ordinary streams, each stripe as one sealed shot. [The internals](../../docs/internals/stripes.md) describe it. Jobs have their own entry.
This raises the rounds a second. It doesn't shorten one window's time.

## How to cut

The figures in this section are from a prototype, on three unchanged nodes of release 0.4.0 and shared cores.

| Option | Why not, or why |
|---|---|
| Lend more units to the one decoding node | Nodes do that already. Every byte still passes one writer, one group of disks and one loop. |
| Teach the log and the pool that a stream has holes | New safety rules in the two parts that have had most bugs. On paper. |
| **Each stripe is a sealed shot, with a pad and a lead-in** | Chosen. Neither changes. At d=51 it adds 15% of the bytes, and about 16% of the decoding. |
| The same, with an empty pad | About 50% more decoding, since the pad's windows reach into the lead-in. So the pad ends with a detector that the model lacks, and those windows fail at once. |
| Trim the substreams by whole stripes | Under a quota of 1 MiB it stuck for good, after 900 of 38,400 rounds. Trimming by segments finished in 3 s. |
| Successors open the same substreams again | Two that race each fence the other in one substream, and both stop. So each producer gets fresh ones, and closing the old ones is the fence. |

Eight segments to a stripe weigh the repeated work, which falls with the width, against the queue at one node, which grows with it. We didn't try other widths at a real clock.

## Where the product departs from the prototype's design

| Planned | Built | Why |
|---|---|---|
| Walk the stripes to find a round | A formula | A stripe's width is rounded up to whole periods, so all but the first have one length. `status` and each acknowledgement can then afford it. |
| Check a junction against the last delivered round | Compare the stub's `carried_in` with the next stripe's | Both come from the nodes, so nothing is decoded. It also works for a consumer that resumes at the junction. |
| The head's record lists the sets, the producer and the end | The substreams' records say it, and none is rewritten | A record's revision is its placement's version, so each seal would have looked like a move. The key of the set's first substream is the compare-and-swap. The end is a set of one record. |
| An opener that loses the race throws, unless it lost to the producer that it meant to replace | It always starts again | A restarted program could lose to its own dead run's late request, and be told of a newer producer that doesn't exist. One is still left, since only an opener closes another's set. |
| `offer` is refused while a set is replaced | The batches wait in the client | The bound on unacknowledged bytes already covers them. |
| A flag in `Open` for old clients | Only in `Find` | An old client's `Open` asks for no substreams, and is refused for that. |

## What we nearly got wrong

- **Void stripes can hold a whole quota.** If one substream stalls while the others fill up, a successor finds no room for its set, and the last set can't be deleted. So a consumer that has passed a set's end reads the rest and trims it, even when it has only just opened.
- **An old consumer could deliver a stub.** If it takes a substream that a newer one has trimmed, and finds that closed, the stream seems to end there. So it checks each substream's cursor against its own position.
- **A cursor tied to nothing.** A tester found that `recover` could [splice two histories](../bugs/recovery/bug-a_striped_stream_skips_shots_after_a_fork.md).
- **A displaced closer reported lost rounds,** in 3 of about 9,500 stories. A quorum disowned its bid where we expected a fence, once with no disk lost. We didn't find why. A closer now tries again in both cases, and judges a loss by the joint end alone.
- **A planted bug that changed nothing.** Our first "void stripe" counted a complete lead-in as real. That gives the stub's own edges. Only a lead-in that is cut short differs, so the stories now cut batches too.

## Checks

| Check | Result |
|---|---|
| Split, cut short, decoded and merged, against the reference: 930 stories, four rules, a period of 3, finite shots | All equal |
| Five bugs planted there: no lead-in, a short one, no stub, a void stripe, a trimmed stub | Each caught, in every run of `stripes_test` |
| The simulator, with racing, paused and crashed producers and consumers, faults and quotas | Seeds 0 to 9,999 pass |
| Four bugs planted in the client, by `experiments/stripe-bugs/plant.py` | Acknowledging past a hole fails seed 1, adding a set unconditionally seed 2, trimming before saving seed 0, and taking no substream back seed 53. |
| Real nodes, five endless shots with slow or lossy links, or the rule `matching` | The same edges as in process |
| Real nodes: a node's death, `machine replace`, a quota of 1 MiB, `recover` from one disk, gaps | The same predictions as in process, once each |

**Cost.** A sweep of one endless d=51 stream at 0.1% and 50,000 rounds a second, for 6 s, on three local nodes that share four cores of a busy machine. The runs alternated, and each pair had the same defects and nothing wrong.
The scatter hides any cost under about a fifth, so this neither confirms nor refutes the prototype's 16%.

| Substreams | Servers' CPU, ns a defect | Client's | Median lag, ms |
|---|---|---|---|
| 1 | 149, 121, 116 | 46, 42, 42 | 5.2, 3.8, 3.9 |
| 3 | 143, 141, 117 | 54, 46, 42 | 4.4, 4.0, 3.8 |
