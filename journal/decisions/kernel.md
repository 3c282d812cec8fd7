# The kernel

**Roofline.** A unit's job took 61 ns a defect of the night with this kernel, on a Zen 5 under `plain`. The floor of the design that replaced it is
an estimated 10 ns, which [kernel-2.md](kernel-2.md#roofline) derives step by step.

This is the kernel of version 1 of the rules. [kernel-2.md](kernel-2.md) is about the one that replaced it.

**Problem.** The design study's flooding sketch was fast enough, at 32 to 59 ns a defect, but it needed AVX-512, a lattice
with coordinates, two components and under 65,000 defects. We wanted its speed for any graph, from one source.

**How the figures were taken.** Unless stated, on a shared 32-core Emerald Rapids machine under others' load, where one
program's time varied by a factor of two from minute to minute. So variants were loaded into one process and alternated 41
times on the same 300,000 defects, and we give the median ratio. Even that moves by 3 to 9% with memory placement. Times of
single steps are their share of a profile. The four usual points are d=15 at 0.1%, d=25 at 0.3%, d=35 at 0.5% and d=51 at 0.1%.

## What the sketch spends, and what follows

Of its time, about a quarter goes to passing over every defect in every tick, a quarter to reaching new vertices, 15% to
merging and 15% to polling pairs. Yet a defect is active for only about 13 of a window's 27 to 64 ticks, and nothing happens
to it in most of those. Two changes came from that.

- **Clocks instead of passes.** A node stores its reach relative to the tick, and a byte says when it next fills an edge. A
  merge walks only the nodes whose root or activity changed: 1.0 to 2.2 visits a defect, against 35 to 90 in the sketch.
- **Couples.** Two defects that are each other's first choice start merged. That covers 74 to 86% of defects, and leaves 0.16
  to 0.32 merges a defect, and a forest that small to peel. The guess was taken back for under 1 defect in 2,000.

The study's "bypass for isolated pairs" would cover fewer: by our estimate, under a fifth of the defects at 0.5%.
Bit-sliced first ticks lost their point, since those ticks are now skipped. We built neither.

## One path for all graphs

We planned a lattice path and a general one. But a stencil of sixteen (offset, weight) lanes needs no coordinates, and costs
only a wider gather, so there is one path. That was right for the code, and at first wrong for speed:

| Time relative to the sketch | d=15 | d=25 | d=35 | d=51 |
|---|---|---|---|---|
| Clocks and couples, detectors in the model's order | 1.14 | 1.22 | 1.43 | 1.43 |
| Each component numbered apart; large windows one part at a time | 1.04 | 1.02 | 1.12 | 1.40 |
| Both parts in the same cells; far pairs polled every fourth tick; quiet ticks skipped | 1.04 | 1.02 | 1.00 | 0.96 |

**Wrong guess:** we expected clocks and couples to beat the sketch by a quarter. They do less work, but it is scalar work
with dependent loads, where the sketch's is gathers at 0.16 ns a lane. And 32-bit indices and explicit edges make about four
times the bytes for each defect. We ended level with the sketch, without its limits, and with a cost that follows events.

**Wrong guess:** that detectors in the model's order would share stencils. They do in a loop's body, but the first round has
half the detectors and the last has half as many again, so each detector beside them had its own offsets. Numbering each
component from a fixed place cures that.

## Options tried

| Option | Result | Kept |
|---|---|---|
| Poll all pairs each tick | 60 to 80% of polls found both ends at rest | no |
| Poll far pairs every 2, 3 or 4 ticks | 5 to 8% off the whole at d=25 and 35, nothing at d=15 | 4 |
| Second part reuses the first's cells | 12% off at d=51, 0.1% | yes |
| Walk each ring alone; all through one queue; the queue until 2 to 4 are left | 18, 17 and 13 to 16% of the rest's time | the last |
| Find a root by 1, 2 or 3 fixed steps before looping | 7, 9 and 10% of the rest's time | 1 |
| No path compression within a tick | 568 ms against 302 when all 1.3 million detectors fire | compress |
| Skip 64-byte blocks without an alarm | AVX2 4% faster, AVX-512 0.4% slower | yes |
| Skip quiet ticks in small runs | a call with two defects went from about 600 to 170 ns | yes |
| Growth report in vectors | 4 to 13% off `grow` | yes |
| Predict from a byte for each edge, not the model's 16 | 1% at d=15, 13% at d=51 | yes |
| Portable masks as words, not bits | 5% | yes |
| AVX2 gathers as plain loads (`experiments/`) | 9 to 21% slower on Intel, 4 to 15% on an AMD EPYC | no |
| `-O3`, or instruction scheduling, for AVX2 | 0 to 4% at best times: within the noise | no |

We thought through, and didn't build, cutting a window into cache-sized blocks of time. Clusters on a seam span many rounds,
so the overlap would cost about what the cache gives.

**Highway or our own lanes.** Highway 1.0.3 has no masked gather, and no sixteen-lane vector on AVX2, which a stencil needs.
`src/base/lanes/` is about 150 lines for each instruction set. The instructions are switched on by a pragma around our own
code only, and we checked that no shared inline function in the objects holds one.

**A bug that the tests missed.** The portable gather reads entry 0 for idle lanes, and the second part's cells were addressed
from before their array. On the heap that read was harmless. It crashed a benchmark whose array had a mapping of its own.

## From cells to a node map

**Problem.** On a Zen 5 under `heavy-night`, finding the pairs of defects took 17% of the units' time and looking around new
nodes 10%, against 12 and 8% on one core. Both gathered from *cells*, a word for each detector of the window. That is 2.6 MB a
part at d=51, or 70 to 200 bytes a defect, and 32 threads share 32 MB of L3. A gather there takes 4 to 5 ns whatever its mask.

We replayed 1,700 jobs of that workload's mix, on its 90 models, through `Corrector::run`, with old and new side by side. The
figures are ns for each defect of a core.

| Design | 2 threads | 28 threads, two runs |
|---|---|---|
| Cells | 41.8 | 65.4, 61.3 |
| Bitmap, and a count of bits for defects; cells only for reached vertices | 39.8 | 62.8, 58.0 |
| The same, with reached vertices in lists of eight, made on demand | 40.4 | 55.4, 54.1 |

We kept the last: it is a little slower alone, but the few cells that were left still missed the cache at each write. Keeping all
cells and only adding the bitmap gave 2%. With all of this page's later changes, when the host was quieter, 28 threads
took 44.2, 44.9 and 45.3 against 56.1, 50.8 and 54.1. On one core the gain is 7% with AVX-512 and 9% with AVX2. On a Zen 3 it
is within the noise: 62 to 65 ns against 63 to 75, for d=15 to 35.

**Wrong guess:** that meeting 90 models cold was the main loss in service. Sorting the jobs by model moved only the syndrome
check, from 6.4 to 4.7% of the time, and huge pages for the models gave about 1%. The scratch memory was the cause.

What is left is flat. For each defect of that mix there are 0.84 pairs of defects, 0.33 reached vertices, 6.8 polls, 0.26 merges
and 1.7 visits, and polling, the largest step, is 15%.

| Option | Result | Kept |
|---|---|---|
| Small shots end to end in one slab | 15% off at d=15 and 0.1%; alike from 3,000 to 48,000 defects a slab | 6,000 |
| Place both parts' defects in one reading; clear a dense bitmap whole | 3.5% off at d=15, nothing on the mix | yes |
| Find a root by a branch, so that the stores' addresses are known early | 12% off that step | yes |
| List bits without g++'s test for zero; fewer blends in finding neighbours | 3% off AVX2 | yes |
| Three rates of polling instead of two, with sweeps every 4, 6 or 8 ticks | 1% at best | no |
| Both parts together up to 12,000 or 40,000 defects | 1% slower | no |
| Walk four rings before queueing any; skip survivors that can't change | nothing | no |
| A node's next weight from a bit mask for each stencil | nothing | no |
| Store only half a vector where few lanes are packed | under 1% | no |
| `-O3`, unrolling, or tuning for Zen | under 3% at best, and 1% on average | no |
| clang 16 in place of g++ 12 | 0.94 to 1.06 of the best time, at eleven points of twelve, and 1.44 at the other, on a busy host. clang 19 hadn't compiled the AVX-512 steps after nine minutes. | no |
| Gathers as scalar loads and inserts, in a loop of their own | 3.8 to 4.7 ns, against 4.0 to 4.6 | no |

Three later ideas gained too little. Late ticks might poll only the rounds near an active cluster, but on the
two nights only 24 to 26% of polls come while under 30% of the rounds have one. That is at most 3% of a unit's time. Prefetching the node map's groups
took 0 to 2% off the servers' time, in three sets of sweeps run side by side. Gathers made of plain loads, with two indices to a load, took 1% more,
and would need a path for each maker of processors.

## Against PyMatching

`bench/versus_pymatching.py`, on a tenth of its shots. Times include reading the file.

| Machine | Our ns/defect | PyMatching's | Geometric mean | Least, always at d=15 and 0.1% |
|---|---|---|---|---|
| Zen 5, with cells | 24 to 37 | 490 to 2,750 | 34.9 | 14.2 |
| Zen 5 | 21 to 35 | | 37.5 | 17.1 |
| Zen 5 held to AVX2 | 26 to 43 | | 30.6 | 13.9 |
| Zen 3, which has only AVX2, with cells | 53 to 85 | 870 to 3,612 | 28.5 | 12.8 |

The targets are 30 and 15, so AVX2 misses. Three later runs on a busier Zen 3, with the node map but before the last change to the
AVX2 path, gave 25 to 27, and 10 to 14 at the least. We guessed that AMD's gathers were the cause, but plain loads were slower
still, and the AVX2 profile is flat. The portable path takes 2.7 to 3.1 times as long as AVX2. A loaded Emerald Rapids gave 59,
which flatters us: load slows PyMatching more, since it waits on memory.

## The second pass

The target was twice the time of `plain`, by regrowing only the clusters that touch a lowered edge. We counted first. A first
pass lowers 3.5 edges for each defect. The clusters that they touch hold 62 to 76% of the defects and 96 to 99% of the reached
vertices, and the rest are nearly all couples, which cost little. So we run the whole pass again, and **miss the target**.

Reading the model's partner lists and setting the weights took 50 to 80 ns a defect, more than a pass. Shared lists, expanded
by vector stores, took the rule from 108 to 160 ns a defect down to 83 to 117. What is left above two passes is about 10 ns for
entering and clearing the weights, and 13 for gathering them. Keeping the first pass's list of pairs might save 5 more.

On a Zen 5 the rule takes 2.55 to 2.85 times as long as `plain`. Of 120 ns a defect on the mix above, 15 go to finding each
defect's lightest edge, 8 to listing partners and 8 to entering them. Scalar loads in place of that first gather changed nothing:
the discounts take eight bytes a detector, and it waits for memory.

In service that wait is worse. Under the night with `correlated`, the three steps that read a node's discounts took 28% of the units'
time, and entering and clearing them 7%. We ran builds side by side on one busy Zen 5, three times each, since its speed wandered by a factor of two:

| Change, added to those above it | Servers' time against the old build |
|---|---|
| Load a node's eight upward discounts, and gather only the other eight | 0.94 to 0.96 |
| Prefetch them some nodes ahead | 0.86 to 0.91 |
| Prefetch further ahead in entering, and in clearing too (kept) | 0.88 to 0.89, where the row above had 0.91 |
| The same, but gathering all sixteen | 0.91 to 0.92 |

The whole night then kept up on the busy Zen 5, at 214 ns, but with a p99 of 1.5 s. On a starved host the new build took 0.73 to 0.86. Alternated four times on a Zen 3 at scale 0.4, it took 388 to 396 ns against 406, 407, 417 and 509,
and `plain` didn't move. **Wrong guess:** that the idea was dead because prefetching had gained `plain` nothing. On one core, with small
windows, it gains nothing here either.

We costed two other layouts from the profile, and built neither. Discounts at both ends of an edge need no gather, but twice the memory.
Finding a lowered edge's ends in the node map avoids reading each defect's stencil. Both need the upper end, which the partner lists can't
hold, since it may lie two rounds on. With three gathers to find it, each came to about 6%. Two whole passes can't take under twice one's time,
so the target needs a second pass that reuses the first.

## Around the kernel

In ns for each defect, on the test lattices with warm caches:

| Step | Before | After | How |
|---|---|---|---|
| Read the Rice code | 2.5 to 4.5 | 0.9 to 1.8 | list the unary bits, gather the low bits, running sum; the same bytes |
| Sort the core's edges | 9.5 to 13 | 3.2 to 4.8 | a radix sort, not a bitmap of all edges |
| Check the syndrome | 1.9 to 3.1 | 2.6 to 4.9 | prefetch the next round's edges |
| Write the Rice code | 1.3 to 2.5 | 0.6 to 1.7 | running sum, and a byte for each unary bit |

The sort later went from three passes and a filter to two, by putting the round in the last digit: from 4.7% of a unit's time to
about 3.6%. Counting the check's flipped detectors instead of scanning them, and prefetching further ahead, gained nothing. Half of
its time is spent waiting for the model's 16-byte edges.

The check got slower on purpose. A unit meets each model cold, and with the model flushed to memory the prefetch took the check
from 31 to 21 ns at d=15 and from 19 to 12 at d=25; at d=51 the noise hid any change. It reads the model and not the kernel's
smaller tables, so that a wrong table can't vouch for itself. Elias-Fano would need no running sum, but by its formula takes
7.4 bits a defect at the lowest noise.

Tiny problems first lost to PyMatching: 0.7 times its speed at d=3, and 0.8 on a repetition code with 5,000 rounds of two
detectors. The costs were for each shot and each round. Listing short rounds together and skipping empty windows gave 1.2 and 1.1.
