# Striped jobs

**Problem.** One stream could use about one machine. As a job on five 8-core machines, d=51 at a round a microsecond fell a second behind, and most of its rounds were refused.
[Striping in a client](striped-streams.md) spreads the decoding, but that client still draws, sends and checks all 121 million defects a second.

[The design](../../docs/internals/striped-jobs.md) gives each substream its own generator, and joins only findings, of about 50 bytes a segment.

Stripes went in turn at first, as below. [They are now dealt](dealt-stripes.md), which replaced the asks and the reading again.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What is a substream in the catalog? | A user's striped stream, with sets; ordinary streams of the job | Ordinary ones. The plan fixes the layout and the end, so there is one set, and placement, takeovers and hand-overs needed no change. |
| What runs a substream? | A second runner in local numbers; the one runner, behind ends that translate | The one runner. Its schedule skips other stripes. The ledger, the fingerprints and the reference sample then use the whole stream's numbers, unchanged. |
| How does a generator find the joiner? | Claims, which only a stream's replicas hear; asking when it hears nothing; a word to everyone | A word to everyone, each 50 ms. A substream's successor then has it before it bids. Asking would add its timeout to every hand-over. It costs a link between each two generators. |
| What does a successor read? | From its cursor; from a baton that carries the unsaved findings; from what the joiner last wanted | The last. The cursor is up to a second old, and the baton would have thousands of findings. If a new joiner wants more, the generator bids again. |
| Who ends a substream? | The joiner; the lead; any node that has the head as done | Any such node. A joiner that is done has gone, so a generator that missed its last word would wait for good. |

## What failed

- **A storm of asks.** A generator that had to read again still answered the joiner's ask, with the same gap, which was asked for again. On one machine that took no simulated time, and never ended. It now says nothing until it has bid again.
- **A cut link stopped the job.** 18 of the first 900 stories never ended. A joiner and a generator each had a majority, so neither lost its stream, but they didn't reach each other. I had assumed that takeovers cover every fault of the network.
  Mail now goes by way of others. Moving one of the streams instead would have needed a new rule in placement.
- **Wall clocks.** Each generator dates a run by its wall clock, which no unstriped stream notices. Striped, a late generator made the whole stream late, and a late joiner reported no lag at all.
  Spells now take the joiner's clock, and a segment is dated by the earlier of two. Reading found this, not a story, since the simulator's wall clocks agree.

## Measured

Five separate 8-core machines, one endless d=51 stream of two modules with a 10% seam, five substreams. These are single runs, before the relays and the shared clock, and some hosts were busy.

| Bulk noise | Rounds/s | Fault | Refused | Median lag | p99 |
|---|---|---|---|---|---|
| 0.1%, release 0.4.0 | 1,000,000 | None | 63% | About 1 s | |
| 0.1% | 1,000,000 | None, for 20 s | 0 | 15 ms | 141 ms |
| 0.1% | 1,000,000 | One machine's power, for 15 of 50 s, while another was shunned | 0 | 20 ms | 455 ms |
| 0.3% | 600,000 | None, for 20 s | 0 | 44 ms | 225 ms |

So it keeps up, but **doesn't hold 50 ms.** In the calm run, 35 of 40 half seconds had no lag over 50 ms. The others were the first second, and two moments later on. A stall of any one holder delays every later round, so a striped stream feels the stalls of all its machines.
The acknowledgement alone took 9.5 ms at the median. With three machines left, each was in every majority, and its p99 was 116 ms over the run.

On three local nodes that shared four busy cores, at 60,000 rounds/s for 8 s, the nodes took 172 and 175 ns a defect with three substreams, against 138 and 161 with one. The generators took 100 against 55.
I put that down to three first comparisons with the reference in place of one, since runs of 20 and 25 s at 80,000 rounds/s took 58 and 67.

Not tried: more substreams than machines, so that a loss spreads evenly; other widths; and the cause of the late first second.
