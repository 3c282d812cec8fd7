# Windows

**Roofline.** The floor is the work of whole shots, 1. Independent windows with a core C and a buffer B take 1 + 2B / C of that, which is 1.2 for the default core of 10B.

**Problem.** An endless shot must be corrected as it arrives, a backlog must drain on many cores, and any replica must be
able to take over a stream without a checkpoint.

**Decision.** Independent windows with single-round junctions between them. Their sizes come from sums over walks ([below](#sizes-from-the-probabilities)).
The first version used a core of about 4d rounds and a buffer of d/2, which the next table chose.

| Option | Errors in the design study, d=15, 0.1% (whole shot: 1915) | Work | Why not |
|---|---|---|---|
| Sliding, buffer d/2 | 1937 | 1.125 | Each window needs the one before. One stream gets one core, and a takeover needs the whole chain. |
| Independent, buffer d/4 | 1995 | 1.125 | At low error rates it adds 9 to 33% errors (`models.md`). |
| Independent, buffer d/2 | 1936 | 1.25 | Chosen. At low error rates it adds under 1%. |
| Independent, buffer d | 1917 | 1.5 | A fifth more work for under 1% fewer errors. |

The work is for a core of 4d; the study's errors were for 2d. 

## Sizes from the probabilities

**How we knew.** Agreement with our own reference could not show it, since both cut the same windows. Decoding the same shots whole did: two
modules at d=15 and 0.5% in the X basis made 389 errors against 197, and 15% readout noise made 14 times as many. Our guess that d/2 rounds
are as far as d/2 hops in space was wrong wherever edges in time are cheap, and a seam is such a place.

**Options,** from a prototype. Work is over whole shots' on the night's streams. The last two columns are added errors in %.

| Design | Work | p99 age, ms | X, d=15, 0.5% | 15% readout, d=7 |
|---|---|---|---|---|
| Hops in space | 1.111 | 199 | 92 | 118 |
| **Sums over walks** | 1.082 | 242 | 0.0 | 0.2 |
| The same, with a core of 16 buffers and not 10 | 1.050 | 329 | | |
| Shortest logical path over the cheapest edge in time | | | 16 | 1.2 |
| Stitch the two windows' paths, with 0.7 of the buffer | 1.057 | 251 | 0.0 | 1.1 |
| Decode the shared rounds again, closed, at the old sizes | | | 53 | 80 |
| Double a buffer while a cluster crosses it | 1.719 | 214 | 37 | 12 |
| Decode two windows again as one if they disagree | 1.162 | 436 | 1.1 | 1.9 |

Shortest paths miss how many paths a seam has. Stitching saves 2% of the work and needs another rule. Growing fires often and harmlessly, and still misses
the harmful cases. Merging is the runner-up: it has a seventh of the delay in the X basis, but every segment waits for the next window.
A shorter buffer for the part without the observable, or off the seam, saved at most 5% and added 2 to 7%.

On 107 models the prototype's worst well-measured point added 1.2%, where the old sizes' worst added 3,700%. Forty of those were drawn after the constants were fixed.
Without the damping μ a 2x2 circuit added 4%, and without the bias ρ a repetition code with a gap in each round added 5%.

**Measured again under version 2,** with `correlated` and the [quick junction](junction.md), on fresh Stim shots of four cores each, decoded both ways. The
added errors are in % of whole shots'. None of these 16 points reaches 0.4%.

| Circuit | Errors of whole shots | Added |
|---|---|---|
| Two modules, Z, d=3; 7; 15; 25 | 60,342; 42,041; 14,638; 2,755 | 0.00; 0.09; 0.22; 0.18 ± 0.17 |
| Two modules, X, d=3; 7; 11 | 508; 900; 994 | No shot differed |
| One module, d=5; 11 | 56,232; 29,591 | 0.09; 0.36 ± 0.07 |
| Three modules, d=7; four, d=7; four, X, d=5 | 44,263; 18,566; 24,518 | 0.11; 0.16; 0.24 |
| Readout 0.1 and 10 times the data's | 60,068; 9,418 | 0.00; 0.18 |
| Readout 150 and 200 times | 38; 57 | No shot differed |

Those shots have three junctions in four cores, and several points fail in a third of their shots, so the added rate a round is up to twice as much.
With the quick junction the shortest core of 64 may be longer than it need be. We didn't try a shorter one.

**The price is delay across a seam.** Two modules at d=15 and 0.5% in the X basis get a core of 1,940 where it was 124.

**A short core** added 24 to 55% with the buffer left alone: n times as many junctions, each as likely to be wrong. Wrong strings fade by e^−4.8 or
more over the default overlap, so multiplying the buffer by 1 + ln(n) / 4.8 makes up for them. That bound needs nothing but the model's own windows,
so it works on a compiled model, which has no probabilities.

## Traps found on paper

- **A short last segment.** When a window's buffer already reaches the shot's end, its core runs to the end too, so a shot
  of up to 4.5d rounds is one window with no extra work.
- **A seal must not do the same.** A seal can arrive just after a window was decoded and delivered. If it stretched that
  core, a replica that saw the seal first would give other edges. So a seal only clips the segments that the shot would have had.
- **Declaring an endless shot's length** is safe for the same reason only because it must come before the first round of the
  tail: every window that was complete then ends before the shot does.
- **A failure must not chain.** If a failed junction took its segment's edges from the next one, a segment would depend on
  all before it. Models are windowed only if junctions can't fail, so a resuming reader needs just the window before.

## What it costs

A slow stream's correction waits for its window: at d=51 and 200 rounds/s the oldest round is over a second old. Lag leaves
that out by definition, so sweeps report `age_ms` too. And when a sweep stops, all its streams seal at once, and 400 last
windows arrive together. We hadn't foreseen that this burst would set the p99 of the slowest streams in short runs.
