# The kernel for version 2 of the rule

[kernel.md](kernel.md) is about the first kernel, which this one replaces. "The release" is commit `e471366`.

## Roofline

A unit's whole job under `correlated`, from packed defects to packed and checked edges, on the night's mix. All figures
are for one defect. The floor is this design's, not any decoder's: its work at the core's measured prices, with warm
caches and no mispredicted branch. On the Zen 5 that we used, in cycles: an add 0.2, a store 0.5, a 64-byte load over two
lines 1.2, a gathered lane 0.9. A mispredicted branch takes 28, and a dependent load 5, 17, 50 and 590 from the three
caches and memory.

| Step | Work, and cycles for each | Floor | Measured | If the job has just run | With AVX2, on a busier host |
|---|---|---|---|---|---|
| Unpack | 1.1 fields of the Rice code, 0.5 | 0.6 | 3.6 | 2.1 | 4.7 |
| Place | 1.1 look-ups, 0.8 | 0.9 | 6.9 | 4.3 | 7.9 |
| Guide | 0.74 rows, 3.6; 0.44 with backers, 2; 0.36 bits, 1 | 4.0 | 15.8 | 11.6 | 23.2 |
| Pair | 1.38 rows of 4 wide loads, 2 stores and a look-up, 6; clearing 42 bytes | 9.0 | 18.7 | 16.1 | 25.4 |
| Look | 1.9 visits, 5.1; 1.4 full edges, 0.5 | 10.4 | 20.2 | 19.1 | 34.3 |
| Wake | 0.52 claims, 2; 0.57 rows, 3 | 2.7 | 17.1 | 14.0 | 19.9 |
| Merge | 1.7 look-ups, 0.9; 0.145 fills, 10 | 3.0 | 10.7 | 9.9 | 13.9 |
| Relabel | 2.4 rows, 0.2; 0.25 that grow again, 3 | 1.3 | 10.3 | 9.5 | 19.6 |
| Peel | 0.17 owners, 3; 0.35 steps, 0.9 | 0.8 | 4.9 | 4.3 | 5.9 |
| List | 0.31 bits, 1; 0.33 lines, 2; 0.55 look-ups, 0.9 | 1.5 | 6.2 | 5.0 | 12.4 |
| Junction | A guess | 0.5 | 1.4 | 0.7 | 1.5 |
| Check | 0.55 look-ups, 0.9; a hash, 0.2 | 0.7 | 6.6 | 4.0 | 7.5 |
| Pack | 0.55 edges, 1 | 0.6 | 2.0 | 1.7 | 2.4 |
| All, with the rest | | 36 | 125 | 103 | 179 |

The work was counted on the last prototype. The measurements are from a busy host, where the core's other thread takes a
share. So the job is 3.5 times its floor there. Only pairing and looking are near twice theirs.

As a share of the release's `plain`, on shots that we didn't tune on. Brackets have the range of whole passes.

| | `correlated` | `plain` | `accurate` |
|---|---|---|---|
| The goal, and with AVX2 | 0.5, 0.6 | 0.42, 0.5 | 0.95, 1.15 |
| AVX-512 | 0.50 (0.49 to 0.54) | 0.42 (0.42 to 0.44) | 0.89 (0.87 to 0.93) |
| The same, in a second run | 0.51 (0.50 to 0.54) | 0.44 (0.43 to 0.47) | |
| AVX2 on both sides | 0.60 (0.60 to 0.61) | 0.50 (0.48 to 0.52) | 1.10 (1.08 to 1.11) |

These are on one thread. Our runs on 30 didn't finish on the shared machine.

Through `count_mistakes --time`, the eight models of `bench/versus_pymatching.py --suite irregular` take 0.36 to 0.67 of the
release's time under `plain`, and 0.16 to 0.37 under `correlated`. In shorter and noisier runs, Stim's own codes took 0.2 to 0.9 under `correlated`. But
where a round has less than about two defects, or the noise is 0.1% or less, `plain` is up to twice as slow as the
release's. It now lists and checks each round's edges, which that release skipped for local shots.

## Problem

Units took three fifths of all CPU. Version 1's `correlated` took 2.5 times its `plain`, which was too slow for the night,
and its kernel kept a clock for each vertex and lowered and restored weights edge by edge. Version 2 of the rule was shaped
so that a vertex can be one byte and an edge needs no state. Three throwaway prototypes came before this code: one for
lattices, one for any graph, and that one tuned. Their times below are shares of the release's `plain`.

**How the figures were taken.** `bench/unit_cost.py`: 0.15 s of the night, 16.5 million defects of 85 models, in jobs
that alternate between streams, with tables mapped as in a unit. The machine was a shared virtual Zen 5 whose speed
drifted by 60%. So programs take turns every 4 ms on one core, and each slice of the jobs counts with its median pass.
Two copies of one program then agree within about 1%. It has no performance counters.

## The design, and what lost to it

| Option | Result | Verdict |
|---|---|---|
| A kernel for lattices only | 0.65, against 0.73 for any graph | One kernel, with the lattice as a layout |
| No uniform layout: every row names its shape | 0.98, against 0.73 | Pad onto a grid where that works |
| Lists in scalar code | 1.0 to 1.2 | The steps must use vectors |
| Pushing lowered weights to rows | 0.66 at d=25, but 0.91 at d=51, where each push misses the cache | Pull them from a plane |
| Dense bit planes for guidance and pairing | 1.20 of the sparse prototype, and 1.46 with AVX2. Only 0.6% of the vertices grow in a stride | Sparse |
| Highway 1.0.3 for the vectors | 3 to 7% slower with AVX-512, for want of a byte permutation | Our own `base/lanes` |

The tuned prototype measured each change alone, as the time without it over the time with it. Together they gave 1.43 to
1.54, which is more than their product, so the product started with all that had a gain:

| Change | Gain | Change | Gain |
|---|---|---|---|
| Edges numbered in the planes' order | 1.094 | Stencils' numbers in 16 bits | 1.026 |
| One list of backers for all rows | 1.054 | Claims apart from meetings, listed as bytes | 1.025 |
| Two bits of news for each root, and the forest built only for peeling | 1.047 | Lists far from a page's end | 1.003; it prevents a loss of 4% in some builds |

Without a gain there: tables shared between models (1.003), one compress for several columns, six narrow loads for three
wide ones, writing choices while reading, striking out edges once seen, batches of 12,000 or 100,000 positions, `-O3` and
a profile-guided build (0.98 to 1.01).

The product departs from the prototypes in five ways:

- **One path for both layouts.** The prototype had a second way to claim and wake for irregular graphs. Here those look a
  shape up by position where they need one, so hubs, heralds and grids all use the same steps.
- **The steps are a table of functions over plain lists.** A grid's slice is then ordinary code between them, compiled once.
- **Tables come from the folded model,** one for each distinct neighbourhood of a round: twelve for the built-in circuit.
  They take 90 ms and 340 KB at d=51. The prototype unrolled the shot, and took seconds.
- **Rounds don't set the vectors' length.** A first loop spreads each round's constants over its items, and the work then
  runs over all rounds at once.
- **The check's table holds each edge's ends,** not a hash of them. The same hash then serves for any round, and misses no
  difference in one or two detectors.

## Tuning

The first working version took 0.54 of the release's `plain`. With AVX2 on both sides it took 0.65 after the fourth row. Each gain is over the row
before. Where the total is within the noise, the step's own cycles are given, of about 150 in all on a busy host.

| Change | Gain |
|---|---|
| Rows with over two backers go to a second list, not a branch | 0.9 cycles in guidance |
| Labels of 16 bits, up to 4,095 owners | 1.7 cycles in waking |
| Plain loads for gathers from tables and labels: more of them can wait for memory at once | 1.3 cycles in placing, 0.9 elsewhere. These three rows together: 5.4% |
| Tables are prefetched during the first strides, and like rounds share the check's | 1.7 cycles in guidance and 1.6 in the check; the total didn't move |
| AVX2 lists full edges by halves of rows, not bit by bit | 4.1% with AVX2 |
| Relabelling keeps its conditions in signs, not masks | 2.5% with AVX2; 0.7 cycles with AVX-512 |

These lost:

| Change | Result |
|---|---|
| `-mtune=znver3` without the vectorizer; also with aligned loops and early scheduling | 0.7% and 0.6% slower |
| Short scalar loops padded to a multiple of 4 to 16, to spare their branches | No change in any step |
| Tables in private huge pages, not in the shared mapping | 1.8% faster, but every unit would hold a copy of every model's |
| Reserving scratch memory for a model | It moves about 6 ms out of a unit's first window at d=51. But a unit first hears of a model with that window, so we removed it |
| Rows that the next stride can't fill skip its look | Looking 2.0 cycles faster, but sorting the rows costs 2.6 |
| Lowering rows in two loops; plain loads for the couples' gather | No change; 0.5 cycles slower |
| Batches of 131,000 positions, not 33,000 | 0.4% slower |
| Prefetching the first tables while the job is unpacked | Placing 0.7 cycles faster, and unpacking 1.1 slower |

## What holds it

A defect takes about 200 micro-operations by our count of the loops, and no function has over 8% of the time. A defect
brings 1.86 visits of a growing row, of which 61% fill no edge; 0.47 claims, 0.83 meetings, 0.69 awake rows, 0.47 rows
that grow again, and 0.13 fills. A stride has only 126 defects' worth of work on average.

- **Reading rows** (pairing and looking) is at about twice its floor. Narrower loads, dense planes and skipped looks lost.
- **Waking, merging and relabelling** are, by the profile, chains of two to four dependent loads from scattered lines, which the floor prices as
  independent. A window's cells and labels don't fit the first cache.
- **Cold tables and untrained branches** cost 14 to 18%: that is how much faster each job runs a second time. Only running a model's
  jobs together would win that, and it is the scheduler's to give.
- **The other thread of the core.** The same program takes 90 cycles a defect when the host is quiet and 150 when it is
  busy, and the release slows alike.

**Wrong guesses.** We took mispredicted ends of short loops for a large cost, and padding them gained nothing. We
expected prefetching to win most of the cold caches' cost, and it won a fifth. We hoped for 0.35.

**Not tried.** Another layout of the cells, with a row's neighbours on fewer lines. Two windows interleaved on one thread, which we expect to win little while the core's other thread is busy. Junctions no longer use a kernel.

## Checks

`decode/kernel.test.cc` compares the kernel with the reference under every rule and instruction set, alone and in batches: on
lattices, random graphs, hubs, heralds, rows with over 64 backers, models with over 65,536 stencils, and damaged models
that still pass validation. It also passed when built with g++ 14, and under ASan and UBSan. A default window across a seam
(d=25, X basis, 0.5%: 5,753 rounds and 679,000 defects) had the reference's edges, at about 100 ns a defect.
