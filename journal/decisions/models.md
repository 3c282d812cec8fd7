# Compiling models

docs/models.md has the rules. This is how they were chosen. Figures are from one shared 32-core machine under load.

## Folding without unrolling

**The problem.** At d=51 a model is 40 MB of text with a loop, and a shot may have a billion rounds. Stim's loop holds
two rounds, starts at a round that depends on the parity of the length, and splits the errors at its ends differently
from those inside: at d=3, one pass has 694 lines where two unrolled rounds have 630. Up to 6 rounds it has no loop at
all. A sweep should still compile one short circuit and use it for every length.

**Options.** Mapping the loop's text straight to a period was rejected on paper: it gives period 2, a head that depends
on parity, and nothing for models without loops. Instead the largest loop is cut to three passes, that flat model is
compiled as if there were no loops, and rounds are compared by content. The passes are doubled until two cuts inside
the loop's undisturbed zone fall at the same place in a pass. One path then serves looped and unrolled text.

**Result.** Every modular circuit tried with 7 or more rounds folds to 3 + 1 + 2 rounds, or 2 + 1 + 2 for some at d=3. d=51 compiles in 0.55 s
(1.15 s under heavy load), to 10.8 MB; d=15 in 0.06 s, to 0.9 MB. The head is three rounds because a round's partners
index the round before it, and round 1 has other edges than later rounds.

Three things had to be independent of the text's order and length:

- Chances are combined in ascending order, and compared only after they became integer weights.
- A partner's shared chance is combined with ⊕. The design study added them, which gives another number when Stim
  splits one error over two lines.
- The weight scale counts an edge that recurs in many rounds once. A quantile over all edges moves with the length.

Noise is compared apart from the graph, to one part in a million. Otherwise noise that drifts too slowly to change a
weight would be folded, and the generator would sample the wrong thing.

**A wrong guess.** I took a round to repeat if it and its neighbours lay inside the loop's undisturbed zone. All tests on
lattices passed. Then a second implementation, written from docs/models.md over unrolled text (tests/model_rules.py),
disagreed on 4 of the first 760 random looped models. The cuts need a few rounds to fall into step, so the round
before could have other bounds, and the repeated round's partners pointed at the wrong edges. The block now starts
one round later. The same test showed that two like rounds at the very start of a shot could change its windows. After
both fixes, 5,000 models agree.

**Version 2** made two things harder. Backers may lie any number of rounds away, and parts are chosen for the whole graph, so the two may trade places in each pass. No argument from the loop's
undisturbed zone covers that. So a period now counts only if the compiled rounds show it twice, and it may be several passes long. The head keeps enough repeating rounds that any stretch as long as a
backer's reach occurs in the sample, which also lets a node validate one short shot for all lengths. 1,600 random looped models agree with the unrolled Python. One didn't at first, because a loop that stays in place merges
its passes before errors are split: the page now says so.

At d=51 the model is 11.9 MB. Compiling took 1.6 to 1.9 times version 1's CPU time on a loaded machine. By the profile, sizing the windows is 28% of it, and the rest is about 1.2 times version 1.
Logarithms were 15% until recent ones were remembered.

## Labels and time

A fourth coordinate that named each detector's phase was taken for time, since it came last and never fell: 200 rounds became 2. Taking the coordinate with the most values cures that, but not a circuit whose label is its
only valid one. Edges in time are about as long as a layer, so a value with four times that many detectors is a phase. My first version refused any coordinate with such a value, and so lost the rounds of a circuit whose
last layer is merely wide. Most detectors must now lie in phases.

## Rounds without coordinates

**The problem.** Published seam circuits have no coordinates, and windows need rounds.

**Options.** Two were rejected on paper. Taking the earliest valid cut each time starts with a round of one detector,
and diagonal edges then drag the cuts through the layers, so rounds don't repeat. Cutting where the fewest edges cross
favours the start of the shot. The rule that was kept cuts where the *shortest* crossing edge is long.

On 420 circuits (repetition, rotated, unrotated and modular; d=3 to 11; 1 to 20 rounds) it gave another count of rounds
than the coordinates in 25. Most began with a round of detector 0 alone. Starting the search for the first cut a third
of the way along that detector's edges left 19, all at d=3 or with at most 2 rounds, and each one round too many. Any
valid cut decodes rightly, so I stopped there. The four published circuits get their true number of rounds, though not
their true first cut.

## Weights and partners, in version 1

`rule.md` has version 2.

The scale is the 99th percentile, after dropping edges rarer than about 10⁻⁹. Logical errors on fresh shots, with the
design study's count on its own shots in brackets:

| d | bulk | shots | plain | correlated |
|---|---|---|---|---|
| 15 | 0.1% | 20,000 | 1797 (1723) | 783 (758) |
| 15 | 0.3% | 20,000 | 3649 (3678) | 2073 (2097) |
| 15 | 0.5% | 20,000 | 6460 (6385) | 4387 (4539) |
| 25 | 0.1% | 4,000 | 166 (171) | 49 (45) |
| 25 | 0.3% | 4,000 | 555 (603) | 220 (233) |
| 25 | 0.5% | 4,000 | 1312 (1325) | 815 (784) |
| 35 | 0.1% | 1,500 | 46 (35) | 6 (6) |
| 35 | 0.3% | 1,500 | 175 (178) | 52 (61) |
| 35 | 0.5% | 1,500 | 518 (487) | 267 (274) |
| 51 | 0.1% | 400 | 1 (4) | 0 (0) |
| 51 | 0.3% | 400 | 30 (35) | 4 (8) |
| 51 | 0.5% | 400 | 130 (129) | 66 (69) |

All differ by less than two standard deviations. On other people's files:

| Circuit of Shalby et al., errors in 100,000 shots | Published, with PyMatching | PyMatching here | plain | correlated |
|---|---|---|---|---|
| Direct 5x10 | 2237 | 2108 | 2232 | 1556 |
| Direct 7x14 | 1154 | 1136 | 1285 | 678 |
| Direct 9x18 | 533 | 536 | 655 | 263 |
| GT 7x14 | 1960 | 1858 | 2208 | 1234 |

| PyMatching's test data, errors in 1,000 shots | PyMatching | plain | correlated |
|---|---|---|---|
| Toric code | 11 | 12 | 12 |
| Negative weights | 102 | 102 | 102 |
| d=13 with chances above a half | 42 | 51 | 56 |

The last row gains nothing from correlations. I did not find out why; likely edges have no partners, which may be it.

## The default window

The distance comes from how deep detectors lie in a round, in the components that carry an observable. That needs one
search of one round, where the shortest logical path needs one from every observable edge. It gives d for odd d, and
d + 1 for even. In the X basis two modules have distance 2d, and get twice the window.

The design study had not measured low error rates, where a short buffer should hurt most. Errors on the same shots of
12d rounds, at 0.1% bulk noise (`bench/window_cost.py`):

| d, seam | rule | shots | whole | buffer d | default | half the default |
|---|---|---|---|---|---|---|
| 7, 1% | plain | 1,000,000 | 2965 | 2965 | 2981 | 3246 |
| 7, 1% | correlated | 1,000,000 | 815 | 819 | 822 | 950 |
| 9, 2% | plain | 600,000 | 1772 | 1772 | 1784 | 2047 |
| 9, 2% | correlated | 600,000 | 377 | 377 | 379 | 500 |

The default costs under 1%. On 20,000 random chains of fewer than d/2 faults near a junction, for each d from 3 to 9,
it corrected all; at d=9 a buffer of 1 did not. That is a sample, not a proof.

## Reading shots

`count_mistakes --time` includes reading, and the kernel takes only tens of nanoseconds a defect. Shots are read through
a 64 KB buffer that stays in cache, and scanned in place, one round at a time, so the indices need no rebasing. Listing
the defects of a round, in ns a defect:

| Detectors that fire | AVX-512 byte compress | Counting zeros, six bits a step |
|---|---|---|
| 2.3% | 1.4 | 6.0 |
| 6% | 0.5 | 2.9 |
| 9.5% | 0.3 | 2.0 |

That version used Highway. It then moved to the kernel's own lanes, so that one setting picks the instructions for both;
with AVX-512 it took 1.9, 0.7 and 0.5 ns in a later, noisier run.

NumPy arrays of one bit a byte are 31 bytes a defect at d=15 and 0.1%. `decode_batch` on them took 1.28 times the command
line's time. Prefetching 2 KB ahead while packing them brought that to 1.09.
