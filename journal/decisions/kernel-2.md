# The kernel for version 2 of the rule

[kernel.md](kernel.md) is about the first kernel, which this one replaces. "The release" is commit `e471366`.

## Roofline

A unit's whole job under `correlated`, from packed defects to packed and checked edges, on the night's mix. All figures
are for one defect. The floor is this design's, not any decoder's: its work at the core's measured prices, with warm
caches and no mispredicted branch. On the Zen 5 that we used, in cycles: an add 0.2, a store 0.5, a 64-byte load over two
lines 1.2, a gathered lane 0.9. A mispredicted branch takes 28, and a dependent load 5, 17, 50 and 590 from the three
caches and memory.

| Step | Work, and cycles for each | Floor | AVX-512 | AVX2 | AVX2 on a quiet Zen 3 | There, if the job has just run |
|---|---|---|---|---|---|---|
| Unpack | 1.1 fields of the Rice code, 0.5 | 0.6 | 2.6 | 3.4 | 3.8 | 3.2 |
| Place | 1.1 look-ups, 0.8 | 0.9 | 4.7 | 5.0 | 5.8 | 4.8 |
| Guide | 0.74 rows, 3.6; 0.44 with backers, 2; 0.36 bits, 1 | 4.0 | 11.4 | 13.9 | 18.0 | 16.9 |
| Pair | 1.38 rows of 4 wide loads, 2 stores and a look-up, 6; clearing 42 bytes | 9.0 | 15.7 | 19.6 | 26.7 | 25.8 |
| Look | 1.9 visits, 5.1; 1.4 full edges, 0.5 | 10.4 | 17.6 | 24.0 | 32.0 | 31.6 |
| Wake | 0.52 claims, 2; 0.57 rows, 3 | 2.7 | 13.4 | 14.3 | 17.4 | 16.0 |
| Merge | 1.7 look-ups, 0.9; 0.145 fills, 10 | 3.0 | 9.6 | 10.1 | 13.2 | 12.8 |
| Relabel | 2.4 rows, 0.2; 0.25 that grow again, 3 | 1.3 | 8.5 | 13.9 | 19.0 | 18.5 |
| Peel | 0.17 owners, 3; 0.35 steps, 0.9 | 0.8 | 3.5 | 4.0 | 4.6 | 4.3 |
| List | 0.31 bits, 1; 0.33 lines, 2; 0.55 look-ups, 0.9 | 1.5 | 5.0 | 8.5 | 11.9 | 11.3 |
| Junction | A guess | 0.5 | 0.6 | 0.6 | 0.6 | 0.4 |
| Check | 0.55 look-ups, 0.9; a hash, 0.2 | 0.7 | 3.9 | 4.1 | 4.5 | 3.8 |
| Pack | 0.55 edges, 1 | 0.6 | 1.7 | 1.7 | 2.1 | 1.9 |
| All, with the rest | | 36 | 99 | 124 | 160 | 152 |

The work was counted on the last prototype. The Zen 5 was busy, so the core's other thread takes a share. The job is 2.7 times its floor there, and
only pairing and looking are within twice theirs. The Zen 3's figures are from before the narrow loads below.

As a share of the release's `plain`, on shots that we didn't tune on. Brackets have the range of whole passes, or of turns on 30 threads.

| | `correlated` | `plain` | `accurate` |
|---|---|---|---|
| The goal, and with AVX2 | 0.5, 0.6 | 0.42, 0.5 | 0.95, 1.15 |
| AVX-512, one thread | 0.487 (0.48 to 0.51) | 0.411 (0.40 to 0.43) | 0.87 (0.85 to 0.92) |
| 30 threads | 0.509 (0.47 to 0.63) | 0.431 (0.35 to 0.50) | 0.88 (0.81 to 1.03) |
| AVX2 on both sides, one thread | 0.558 (0.55 to 0.57) | 0.467 (0.46 to 0.47) | 1.00 (0.98 to 1.02) |
| 30 threads | 0.579 (0.51 to 0.67) | 0.480 (0.40 to 0.54) | 1.00 (0.93 to 1.06) |

The figures for 30 threads are medians of eleven turns, in each of which the threads share all jobs once. Other programs kept most cores busy too.

Through `count_mistakes --time`, the eight models of `bench/versus_pymatching.py --suite irregular` take 0.32 to 0.88 of the
release's time under `plain`, and 0.16 to 0.37 under `correlated`. Stim's own codes at low noise are under [small shots](#small-shots).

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

### The second round

Under a full load a Zen 3 runs two threads on each core, and the count of instructions then decides. Callgrind counted 386 a defect with AVX2,
without clearing. These changes took that to about 335, on a slightly different sample of the jobs. On fresh shots they gain 8.3% with AVX2 and 5.5% with AVX-512, with the changes to memory below.

| Change | Gain |
|---|---|
| Full edges go through a queue of rows: a vector takes each row's lowest lane, and queues those with more. It replaced one form for AVX-512 and one for the rest | Looking 4.6 cycles with AVX2, and 1.3 with AVX-512 |
| A sleeper's reach by a signed maximum, not a blend | About 1.2 cycles in looking |
| Eight bytes with one edge each are numbered as a vector | 1 cycle in listing, with AVX2 |
| The job's first lines are prefetched together | 0.4 cycles in unpacking |
| AVX2 reads backers by nine loads of one or two bytes | 2.5 cycles in guidance |
| The same for cells, where three wide loads don't reach | Nothing measurable on the night, on a Zen 5. At d=45 on four modules, 27% in pairing and looking |
| Relabelling without spills, and without looking for waiting clusters after tick 40 | About 0.5 cycles |

These lost:

| Change | Result |
|---|---|
| An awake row as one item of 16 bytes, so that resuming it misses one line and not four | 3 cycles slower. Entering a row then makes four more stores, which queue behind its label's miss |
| Unguided strides of 12 and 4, 12 and 6, or 15 and 5 | 3% faster, for 1 to 5% more errors across a seam |
| A first guided stride of 8 or 10 | 2 or 3.5% faster, for up to 3 or 9% more errors |

Halving the number of strides gains so little because a stride's cost is in its claims, meetings and fills, whose numbers don't change.

### The third round

The aim was 0.8 of `843e18f`'s time with the same edges. **It reached 0.92 with AVX-512, and 0.965 with AVX2,** on a busy Xeon (Emerald Rapids) where the job took 135 to 160 cycles a defect.
**On a quiet Zen 3 it gained nothing:** 0.998, on fresh shots. That has only AVX2, and its stores seem to overlap their misses already. We didn't time a Zen 5.
Each row is for the Xeon, against the one before, and a run is good to about 0.01.

| Change | AVX-512 | AVX2 | Cycles a defect |
|---|---|---|---|
| Rows and backers by blended loads and one shuffle (`Blend`) | 0.962 | Not used | Guidance −1.0, pairing −1.9, looking −1.8 |
| Clearing and both pairings follow one another through tiles of 20 KB | 0.994 | 1.000 | Pairing −2.1. On d=51 windows alone the time is 0.974. Tiles of 128 KB gain nothing. |
| Prefetching the lines that are about to be stored to | 0.954 | 0.965 | Owners' labels −2.2, woken rows' −2.5, the list of awake rows −1.4 |
| The same for the lists that placing and pairing append to | 0.99 | With the row above | Placing −0.7, pairing −0.4 |

**Wrong guess:** that a d=51 window pairs three times slower than a small one because of its nine sweeps over the cells. With tiles it still took 36 cycles, not 40. Over a quarter of that went to making
owners, which is little more than two stores each. Stores leave the core in order, so their misses hardly overlap: a bare loop of scattered stores over 8 MB took 7.1 ns each, and 3.2 with a prefetch. The earlier rounds had prefetched only for loads.

What lost, or was only counted:

| Idea | Result |
|---|---|
| Prefetching for the stores of claims, meetings, fills and lowered weights; for resumed rows; before clearing | No step changed by over 0.3 cycles |
| Growth without edge order: join in any order, and choose the forest at the end (`experiments/unordered-growth.patch`) | 1.02. Merging falls by 2.9 cycles, and the last pass takes 6.5. |
| Weighing a woken row only when it first grows | Counted. Of 0.52 rows that wake for each defect, 0.18 never grow. That is worth 2 cycles, and noting the others' weights would cost 1. |
| Parking a lone defect until its first edge can fill | Counted. 0.59 of the 1.9 visits are quiet ones before tick 25, about 8 cycles. Finding the tick, and waking the defect when a neighbour grows, would take half of that. The plain form [lost](#tuning) before. |
| The kernel's numbering on the wire | Not built. It would save two look-ups, about 5%. Rounds and corrections are stored as they travel, so it needs a new stored format, or the same look-ups in the clients. |

In the service, 92% of the units' time is in the program's own code and 2% in the system, with the benchmark's profile. So there is nothing to win around the kernel either. We found no idea that makes growth much cheaper with the same edges.

### The fourth round

The aim was still 0.8, and **it gained 2% at most.** In the service on a quiet Zen 3, the night's units took 71, 82 and 78 ns a defect, in turn with `843e18f`'s 70, 75 and 79. We had suspected their polling and waking of the servers' higher cost,
but that is in the nodes: 18.5 to 20.4 ns against 12.2 to 14.0. Under the big night, a unit spends 2.5% of its time in the system, and no function has over 8%.

Each row is by itself, on the busy Xeon with AVX-512, and is good to about 0.01.

| Change | The big night | The night |
|---|---|---|
| **Batches of 65,000 positions, not 33,000.** Kept. | 0.98, in two runs | 0.997 |
| Of 131,000; of 400,000 | 0.98; 0.985 | |
| Relabelling tests bits into masks, without shifts | 0.99 | 1.00 |
| It skips the lists of 64 owners that have no news | 1.01 | 1.02 |
| Claims' bytes are made by vectors before they are staked | 1.01 | 1.02 |
| Woken rows aren't prefetched a second time | 1.02 | 1.03 |
| Tables are prefetched up to 64 bytes a defect, not 24; not at all | 0.99; 1.00 | |

We counted each stride's work, in search of a new idea for growth. A batch of the big night had 3,300 defects and 40 strides, and a nearly empty stride takes about 1,100 cycles, so fixed costs are an eighth of the time.
These ideas ended on paper:

| Idea | Why not |
|---|---|
| A growing row's cell holds its reach less the tick, so strides add nothing | Starts and stops are 2.3 stores a defect, and the additions only 1.9. |
| A lone defect starts at half its lightest edge, before which nothing can fill | A tenth of the visits, but resuming those rows costs half of that again. About 1%. |
| Settle small clusters by a table, and let them sleep like couples | They must mark their rows so that others can find them, which is most of their cost. |
| Share the overlap of consecutive windows, by [batons](legs.md) | It needs a scout that is longer than a Z-basis buffer. It could save a sixth in the X basis. |

### The fifth round

On a busy virtual Zen 5, in turns of a few milliseconds, on the night's mix. The first two rows' own shares are from the prototype.

| Change | Time, with those above it |
|---|---|
| With AVX-512, vectors find the backers' offers in one flat table. Guiding takes 9.7 cycles a defect, not 12.2. | 0.977 |
| Claims are staked eight at a time, and pairing's tiles have 60 KB, not 20 | 0.964 (0.962 to 0.978 in five passes) |
| All of that with AVX2 | 0.989 (0.984 to 0.996) |

A Xeon preferred the smaller tiles, which are worth 0.7% here. We had none to time again.
Newer compilers, profile-guided builds, huge pages for the tables, other prefetching, and fewer instructions in eleven loops each came within 2% of no change. The loops seem bound by latency and stores.

## Cold memory

**Problem.** A unit's first large windows took 25 to 50 ms where 6 were expected, with only 4 to 10 page faults. On those virtual machines a fresh
huge page takes 8 ms. Each buffer also cleared all of its memory whenever it grew, and copied items that nobody would read.

**Decision.** Buffers neither clear nor copy without need, and placing and checking work on 1,024 items at a time. That took the scratch of two samples of the night
from 19 and 34 MB to 16.5 and 26, and that of the largest default windows from 233 to 185. A unit touches the first 16 MB of its heap before it takes work.
That covers its lists of input and output and a grid's slice too, which a call that reserves the kernel's buffers would not. Larger windows still meet fresh pages once for each thread.

**A bug that this made.** A lane without an edge may read any cell, and relies on no cell being over 100. The margins now held whatever the allocator left. With a reach over 82,
which only graphs without a boundary reached in our tests, such a lane seemed full, and the check stopped the process. We had tested with memory filled with 90, which is a valid cell.
The cells are cleared again when they grow, and the tests fill new memory with 127.

## Windows that outgrow the cache

Windows with millions of rows take 2 to 3 times as long a defect, even on warm memory. On the shared Zen 5 a dependent load from 8 MB took 161 ns, and independent ones
from 32 MB took 11 ns each.

| Option, on d=33 in the X basis and d=45 on four modules | Result | Verdict |
|---|---|---|
| Prefetching 96 items ahead in the sweeps of guidance and pairing | Those steps 20 to 35% faster in three runs of four, and up to 23% slower in the other | Kept, above 2^20 positions |
| Sorting the growing rows by position before each stride | Looking 10 to 20% slower, and the other steps the same | Lost |
| Prefetching in looking and waking | Looking 12 to 18% slower | Lost |
| Both | No gain | Lost |

The sweeps had too few misses in flight, and the strides already have as many as the core allows. Only fewer misses would help those, which means slices of time that fit the cache.
A chain of slices on several units has that. On one core it would still visit every slice in every stride.

## Small shots

**Problem.** On Stim's codes at 0.1% noise or less, `plain` was slower than the release's. A round there has under one defect, and splitting, placing, listing and checking
each paid for every round.

**Decision.** A small shot becomes one round, by joining its rounds' tables. The kernel needed no change. As a share of the release's `count_mistakes --time`, best of seven:

| `plain`, d rounds | d=3, 0.1% | d=7, 0.1% | d=11, 0.03% | d=25, 0.1%, which is too large to be flat |
|---|---|---|---|---|
| Before | 0.87 | 1.27 | 1.46 | 0.69 |
| After | 0.85 | 0.73 | 0.76 | 0.79 |

At d=3, reading and listing the bits is most of the time. `decode()` of one shot takes 0.4 to 0.85 of PyMatching's time, from d=3 to 11.

Shots of several windows now share batches too. At d=5, 80 to 200 rounds take 0.66 to 1.1 of their earlier time, in one run of each. But a whole shot of up to 170 rounds is flat, so
two or three windows take 2.0 to 4.2 times as long as that. Flat windows would need the core and the junctions cut out of a flat result. We didn't build that.

## Compiling

Estimating the windows' overlap was a third of a d=51 model's compilation. Its 2,000 iterations added to neighbours' sums through memory. They now sum by detector, in the same order, so 24 of the night's
models kept every byte. The model takes 0.50 s, not 0.67, against the release's 0.26. What is left is spread over the overlap, the backers and the tables, which version 1 didn't have.

## What holds it

A defect takes about 200 micro-operations by our count of the loops, and no function has over 8% of the time. A defect
brings 1.86 visits of a growing row, of which 61% fill no edge; 0.47 claims, 0.83 meetings, 0.69 awake rows, 0.47 rows
that grow again, and 0.13 fills. A stride has only 126 defects' worth of work on average.

- **Reading rows** (pairing and looking) is at about twice its floor. Narrower loads, dense planes and skipped looks lost.
- **Waking, merging and relabelling** are, by the profile, chains of two to four dependent loads from scattered lines, which the floor prices as
  independent. A window's cells and labels don't fit the first cache.
- **Cold tables and untrained branches** cost 12 to 18% on the shared Zen 5, and 6% on a quiet Zen 3: that is how much faster each job runs a second time. Running a model's
  jobs together would win only the tables' share of that.
- **The other thread of the core.** The same program takes 90 cycles a defect when the host is quiet and 150 when it is
  busy, and the release slows alike.

**Wrong guesses.** We took mispredicted ends of short loops for a large cost, and padding them gained nothing. We
expected prefetching to win most of the cold caches' cost, and it won a fifth. We hoped for 0.35.

**Not tried.** Relabelling by lists of each cluster's owners, in place of two scans: we counted about 20 instructions a defect for either. Another layout of the cells, with a row's neighbours on fewer lines. Two windows interleaved on one thread, which we expect to win little while the core's other thread is busy. Junctions no longer use a kernel.

## Checks

`decode/kernel.test.cc` compares the kernel with the reference under every rule and instruction set, alone and in batches: on
lattices, random graphs, hubs, heralds, rows with over 64 backers, models with over 65,536 stencils, and damaged models
that still pass validation. It also passed when built with g++ 14, and under ASan and UBSan. A default window across a seam
(d=25, X basis, 0.5%: 5,753 rounds and 679,000 defects) had the reference's edges, at about 100 ns a defect.

On 100,300 fresh shots of the night's 70 kinds of device, each one window of d rounds, the reference, AVX-512, AVX2 and a chain of two units wrote the same edges.
Four fifths of those shots had d=15, and 200 had d=51. Two boxes that settle alone agreed too, on 1,034 further shots.
