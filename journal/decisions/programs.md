# Programs of blocks

**Problem.** A stream had one circuit. To branch on a merge's outcome, a trial built the branch's whole circuit and replayed from round 0: 13 s at d=15. New calibration met the same wall.

**Roofline.** A branch needs no work beyond naming the block. A round should cost what a fixed circuit's does, times the windows' overlap.

## The graph at a join

| Option | Verdict |
|---|---|
| Compile each window's own circuit when it is first met | Stim in the nodes, and seconds at a new branch. Not tried. |
| Compile blocks apart, and stitch their edges | Errors of two blocks merge into one edge, and weights, backers and the kernel's tables all reach over the join. It would be a second compiler. Not tried. |
| **Compile a few shots that show every context, and let each round name its like** | Chosen. The compiler, the log and the codec stay as they are. The kernel, the reference and the check get each round's slot from one function. |

A node can't trust the slots. It takes a run of them only if each two agree on their neighbours' kinds, so every stretch is one that the model has.

The price is the number of contexts of ten rounds. My first example had an idle block of one round, and a logical X of none that could follow each. That passed 2,048 contexts.
Giving the X some rounds cured it. Blocks that differ only in Paulis could share their contexts, and don't yet.

## Observables

A merge's outcome depends on errors all the way back, so which observables an edge flips depends on blocks that aren't chosen yet. And the outcomes worth branching on are random, which Stim's error models refuse.
So the model has no observables. Each edge gets the effect of its likeliest error on a small basis of logical operators, found by tracing each block's observables back until no new one appears. The client carries that frame from block to block.
With one random fault in each of 4,500 shots at d=3, two thirds of them with random outcomes, every parity that should hold did.

## Windows

The buffer sums each round's fading along the worst order of blocks, until that reaches a bound on a logical error's cost. `bench/program.py --p_bulk 0.003 --p_seam 0.08 --merges 15` at d=5, where it is 13:

| Core, buffer | 5, 2 | 5, 3 | 5, 5 | 5, 7 | 13, 13 | 39, 13 | Whole | Correlated PyMatching |
|---|---|---|---|---|---|---|---|---|
| Errors | 3,410 | 2,922 | 2,825 | 2,817 | 2,818 | 2,818 | 2,832 | 3,050 |

So the bound is about twice what this noise needs. I kept it, since the bound can't know which observables matter. The core was first three buffers. It is now one: the errors are the same, and an outcome waits for at most 29 rounds instead of 55.

My first comparison gave the very same count for three cores, and I nearly believed it. A rule for long heads had taken the whole cover for a head, and raised the buffer to 160.

Fifty merges, as the program's errors over those of the joined circuit decoded whole:

| Circuit | d | Bulk, seam | Counted | Program | Whole |
|---|---|---|---|---|---|
| With branches, `bench/program.py`, core of three buffers | 5 | 0.1%, 5% | Outcomes | 3,860 | 3,941 |
| The same | 5 | 0.3%, 8% | Outcomes | 5,537 | 5,619 |
| The same, with the default core | 5 | 0.1%, 5% | Outcomes | 3,777 | 3,726 |
| Without, Z basis | 3 | 0.1%, 5% | Outcomes | 5,157 | 5,251 |
| The same | 5 | 0.1%, 5% | Outcomes | 1,931 | 1,905 |
| The same | 7 | 0.2%, 10% | Outcomes | 5,268 | 5,268 |
| Without, X basis | 5 | 0.1%, 5% | Shots | 958 | 941 |
| The same | 7 | 0.2%, 10% | Shots | 761 | 756 |

With branches, each of four runs chose its own, and the other shots replay those choices.

## Time

At d=15, 0.1% and a 10% seam, the example compiles in 11 s to 2.6 MB, with a buffer of 20. From Python a round then takes 7.5 µs on a busy Xeon, against 1.2 to 1.6 for a memory of that size.
Its windows decode each round three times. Converting takes 18%, since the example measures its checks in another order than it declares their detectors, and Python about 12%.

## New noise

I expected the shifts of soft input to do: send each changed edge's new weight with every round. [That was built](../../experiments/noise-by-shifts/README.md). Errors at d=5 and 0.2%, in shots of five merges. Each cell has its own shots:

| Seam: compiled, real | Shifts, `plain` | Shifts, `correlated` | A new model, `correlated` |
|---|---|---|---|
| | stale, renewed, compiled afresh | | |
| 0.2%, 10% | 4,147, 3,550, 3,550 | 2,841, 2,882, 2,364 | 2,783, 2,237, 2,237 |
| 2%, 10% | 3,636, 3,550, 3,550 | 2,423, 2,458, 2,364 | 2,424, 2,390, 2,390 |
| 10%, 2% | 878, 804, 804 | 383, 383, 363 | 393, 356, 356 |

Under the default rule the shifts gained nothing. They leave the backers' offers as they were, which is the likely cause. So a batch now names a whole new model with the same edges, and a window is decoded by the model of its last batch.
Changing the model in the stream's record would have touched the catalog and recovery. A stream without rounds keeps it instead, so it is replicated, counted against its user and repaired like any other.
