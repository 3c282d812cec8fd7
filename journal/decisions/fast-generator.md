# The second generator, codec and checker

**Roofline.** A defect of `night.toml` is 0.43 events, 1.13 flips, 0.27 words of bitmap and 0.55 edges. At this processor's
prices and with warm tables, drawing needs about 0.73 ns, coding 0.11 and checking 0.33: 1.2 in all. The first version took 8.4,
without its ledger and histograms, and a prototype 3.0.

## Method

`sweep_perf --benchmark_filter=stages` runs the night's 400 streams in turn, and empties the second-level cache before each batch
is made or checked. Its *check* is the whole `Checker`: decoding, ledger, histograms and tally. So it reads higher than the
figures above. The host was a Zen 5 that others kept busy, where one binary's time drifted twofold, and differed from core to
core. Variants therefore ran at once, all pinned to one core. Figures are ns a defect, best turn / median; compare within a group.

| | Draw | Encode | Digest | Check | In all |
|---|---|---|---|---|---|
| AVX-512: first version | 5.2 / 6.2 | 1.29 / 1.56 | 0.77 / 1.00 | 4.1 / 5.5 | 11.4 / 13.9 |
| Now | 2.9 / 3.5 | 0.70 / 0.87 | 0.28 / 0.37 | 2.4 / 3.1 | **6.3 / 7.7** |
| AVX2: first version | 9.5 / 9.6 | 1.89 / 1.96 | 1.17 / 1.29 | 6.9 / 7.2 | 19.5 / 20.0 |
| Now | 7.2 / 7.3 | 1.13 / 1.14 | 0.75 / 0.78 | 4.4 / 4.6 | **13.5 / 13.9** |
| Portable: first version | 11.9 / 13.2 | 4.0 / 4.5 | 0.95 / 1.16 | 6.6 / 7.6 | 23.6 / 26.4 |
| Now | 7.5 / 8.4 | 3.3 / 3.6 | 2.7 / 2.9 | 6.9 / 8.0 | **20.4 / 23.0** |

That is 0.55, 0.69 and 0.87 of the first version. A later run, with version 2 of the models, gave 0.52 with AVX-512.
The prototype had 0.36, 0.54 and 1.5, on its narrower measure.

## Each idea by itself

| Left out | Time to draw |
|---|---|
| Many rounds in one pass | +103% |
| Choosing 32 events at once | +45% |
| Prefetching each chosen member | +18% |
| Storing a lattice as sites and shapes | +18% |
| Prefetching the small tables | +9% |

With AVX2, cutting the scalar choice into short passes, with six unconditional stores for each word listed, saved 11%. A conditional
move, a bit count and a bare `tzcnt` saved 10% more. Portable hashing went from 3.5 to 2.8 times the time of the first version's table of
hashes when it stopped imitating lanes.

## Where it differs from the prototype

- **SplitMix64, not AES.** AES in counter mode was quick with the processor's help, and made portable code half as slow again as
  the first version. Philox took 1.9 cycles a word. SplitMix64 has no state to carry either, and takes two products. One 64-bit
  cycle is too short for a night's 10^12 words, so each round's salt is mixed in. The first 8 words of consecutive rounds passed
  all 114 of Dieharder's tests, with none weak.
- **No padding between rounds.** Places count on into later rounds, so a table needn't know the next round's size, and far errors
  need no special case. Observables are a tag on the rare errors that flip them, so any table with few classes can use lanes.
- **One packer for AVX2 and AVX-512.** The prototype's 512-bit packer took 0.27 of the first version's time, and this takes 0.54.
  It is simpler, and takes gaps of any width. The difference is about 1% of a sweep.
- **Stages stay apart.** Fusing drawing, hashing and coding gained the prototype 3%.

The code's bytes are unchanged: a test pins their checksum, which the first version gives too. The checker hashes a segment's
sites rather than a round's, so a fault names the batch and no longer the round. A part that a seal cuts is drawn again.

## What lost

| | |
|---|---|
| Flipping bytes, with masks made by vectors | 2 to 3% of drawing, for a second copy of the loop |
| Prefetching a whole edge table before decoding; or 200 edges ahead | 2% of checking; nothing |
| In the prototype: gather instructions; edge tables as patterns; Elias-Fano, nibbles or bitmaps on the wire | A third slower to check; a gain only when cold; 5.9, 6.6 and 7.8 bits for 5.5 |

Two faults were found only by the profile. `std::ranges::copy` of constant bytes was a loop over bytes, and 80% of
`decode_rounds`. The Poisson tables, 2 KB each, made `plan_rounds` wait for memory line after line.

## What holds it

With one warm device, AVX-512 takes 1.7 + 0.6 + 0.2 + 1.35 ns on the same host. On one core with AVX2, the cold mix added about 1 ns
to drawing and 1 to checking: a d=51 batch touches 150 KB of members and 120 KB of edges. A shot's first and last rounds have few sites, since their
layers' rows differ in length, and so have tables of up to 670 KB. With AVX2 the scalar choice is over half of drawing, at about
45 instructions an event. Those are the next things to try.

## The reference's sample

It had a fixed share of the machine, which was 9 ns a defect at a fifth of the night. It now has 0.5 s and 3% of the process's CPU
time. A lap of the night's streams then takes many minutes, and a stream's waiting segment would have dated from the run's start,
so it is renewed a few turns before it is compared. The price is coverage: 15 s of 80 streams compared 23 to 31 of them, not all.
Order and syndrome are still checked on everything.

## The whole process

Every fifth stream of the night, for 15 s, on the busy host: 47.5 and 52.6 ns a defect in the first version, and 29.0 and 29.7 now,
or 0.61 and 0.56. That includes the changes to [the sweep's threads](sweep-threads.md) and to the client. Making took 6.8, checking
3.7 and the reference 2.1 to 2.8, of which 1.2 is its fixed half second.

## A later look, which changed nothing

On a Xeon with AVX-512 the stages take 4.3, 1.1, 0.6 and 3.2 ns. Choosing errors is a sixth of that, and no other loop is over a ninth. [Larger batches](../measurements/packets-and-waits.md#drawing-ahead-not-built) gained nothing.
On separate machines the workers have under 5% of all samples. Two leads are untried, each worth an estimated tenth: a fingerprint that is linear, and so can be taken of the bitmap and of a table by edge;
and timing rounds by runs, not one by one.
