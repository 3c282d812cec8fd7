# Graphs without a unit are decoded by their true ratios

## The problem

A check matrix or a hand-built graph has weights but no unit, and PyMatching's answers don't change when all are scaled. The kernel's weights run from 2 to 100. So a graph that
spans more was *fitted*: a heuristic chose which part of its range to keep. Twelve bug entries record how each fit flattened some other graph, and two were still open:
[a torus without observables](../bugs/decoding/bug-a_torus_without_observables_keeps_its_ratios.md) and [a noisy neighbour](../bugs/decoding/bug-a_noisy_neighbour_flattens_no_good_code.md), with up to 3.6 times PyMatching's errors.
The torus shows that no fit can be right: which weights matter depends on an observable that the user never names.

## Options

`python bench/ratios.py 20 1` draws 20 planar and toric codes for each family of weights, of distance 5 to 21 with 1 or 5 rounds, and half of them without named observables.
All decoders get the same 2,000 shots. These are the errors over PyMatching's, in all and in brackets for the worst graph, with 5 added to each count. The worst is inflated by chance.

| Weights | PyMatching's errors | The last fit | Union-find, one rate | Union-find, rate 1/k (chosen) | Exact matching |
|---|---|---|---|---|---|
| Soft erasures | 2,753 | 1.14 (1.54) | 1.18 (1.66) | 1.07 (1.63) | 1.00 (1.00) |
| Tiny, down to 10⁻¹⁵ | 3,482 | 1.10 (1.53) | 1.09 (2.03) | 1.03 (1.24) | 1.00 (1.00) |
| Forbidden by marks | 2,183 | 1.14 (1.41) | 1.28 (1.61) | 1.21 (1.52) | 1.00 (1.00) |
| Tails | 1,626 | 1.17 (1.58) | 1.21 (1.53) | 1.13 (1.47) | 1.00 (1.00) |
| Analog | 1,647 | 1.15 (1.43) | 1.15 (1.57) | 1.11 (1.48) | 1.01 (1.20) |
| Regions | 1,567 | 1.05 (1.51) | 1.11 (1.78) | 1.07 (1.53) | 1.02 (1.10) |
| Both signs | 1,759 | 1.19 (2.09) | 1.21 (2.03) | 1.15 (1.73) | 1.00 (1.00) |
| The torus's script | 1,594 | Fails | 1.01 | 1.00 | Not run |
| The neighbour's script | 245 | 3.56 | 1.22 | 1.16 | Not run |
| Time over PyMatching's, as the families' medians | | 0.07 to 0.16 | Not comparable | 0.84 to 0.96 | 0.88 to 1.04 |

A few analog and regional graphs still took the kernel in the last two columns.

- **Taking weights for log-odds** needs no new decoder, but the unit would matter, unlike in PyMatching. It was [measured before](../bugs/decoding/bug-a_good_code_beside_a_noisy_one_keeps_its_ratios.md): 70 of 2,304 graphs made over twice PyMatching's errors.
- **The rule's last resort** already takes wide weights. Its strides, pairing and waiting are in ticks, so it needs a unit too. It wasn't tried.
- **Union-find that grows continuously** has no unit. With one rate for all clusters it mends both bugs, but is no better than the fit elsewhere. Slowing a cluster of k defects by k gains 4 to 10% by itself.
  Four families' worst graphs were run again with 20,000 shots. One rate made 1.22 to 1.79 times PyMatching's errors, and 1/k made 1.15 to 1.42. No other rate was tried.
- **Exact matching** (since reworked for [hubs](hubs.md)) is as quick, and ends the gap. It lost because it is a second algorithm in a union-find service: 570 lines against 260, with ties and
  gaps that only its code can define. The chosen rule is three steps, and a second decoder checks each edge and gap. If that gap ever matters, it is the remedy.

## The design

- **A model of version 3** is one round whose edges are all absent, with a float for each. So streams, units, checks and consumers take it as they are, and error models keep their bytes and their path.
  It has no windows, since their length comes from probabilities. A cluster takes such streams once all its nodes are upgraded.
- **Ratios are floats over the lightest weight,** so scaling a graph gives the same bytes, but for a rare rounding. Growth is in 128-bit integers, since floats would lose the light edges in any shot that crosses a heavy one.
- **Marks such as 10³⁰⁰** pass any integer. A leap of over 2²⁴ times is then shortened to that, which is all that a float resolves. Only a graph that spans over 2⁶⁴ in smaller steps is refused.
- **Gaps are logarithms.** A linear gap in 16 bits would need a unit, which is a guess again.
- **Weights within 3 times of each other keep the kernel,** and their stored models. It takes a tenth of PyMatching's time, and its pairing suits equal weights. The next section says why only those.

## Which graphs keep the kernel

At first all did that had escaped the fits: those with no weight over 4.5 medians, and none but 0 under a twelfth of it. One factor scales them, so they seemed safe. Seed 2, on which nothing had been chosen, showed otherwise.
The kernel adds 2 to each weight and takes a stride for each edge, so paths of light edges cost too much. These are errors over PyMatching's, in all and for the kernel's worst graph, run again with 12,000 shots:

| Weights | Kernel | By ratios |
|---|---|---|
| Equal | 1.17 (1.40) | 1.33 (1.71) |
| Within 2 times | 1.09 (1.34) | 1.11 (1.38) |
| Two classes at 1 and 3 (seed 3, 16 graphs) | 1.08 | 1.12 |
| Within 10 times | 1.15 (1.38) | 1.11 (1.41) |
| Two classes, 3 to 11 times apart | 1.30 (3.05) | 1.14 (1.11) |
| Erasures of weight 0 | 1.31 (2.28) | 1.11 (1.77) |

So the line is at 3, and a 0 is past it. On seed 2, the seven families of the first table made 1.04 to 1.22 times PyMatching's errors, and their worst graph 1.82 times.

## Cost

Far-spread graphs take about ten times as long as before. Those with forbidden edges make about 6% more errors than with the fit.
There is no roofline here: no stream of an error model takes this path. At distance 301, with 48% erased or past the threshold, a shot takes 0.2 to 0.4 s, against PyMatching's 1 to 6 s.

## Wrong guesses

Plain union-find was expected to fail the tests of biased codes and erasures, so matching was written first. It passed all 75. And true ratios were expected to gain everywhere, but on ordinary random graphs the last fit was
about as good. What they gain is that no graph can be built to defeat them by its spread.
