# Splitting missed rare faults

## The problem

A repetition code of distance 11 at 0.1% has one more error: a burst of four links, at 1e-8. Decoding every syndrome gives 2.09e-13. Splitting printed 4.6e-16 ± 2%.
Heat multiplies a way of failing by its power for each fault. A burst and two common faults gain the third power, and six common faults the sixth. No hot shot had the burst, so all runs agreed.

Looking for others of the kind found three:

| Case | Printed | True |
|---|---|---|
| A wide, quiet code of distance 7 beside a noisy one of distance 13 | 8e-14 ± 14% | 4.4e-13, from each by itself |
| `error(1e-21) L0`, which the 64 bits of the noise's tables round away | Without it | By reading, not by a run |
| Once rare faults were pinned, one that nearly always fails | An interval of no width | 0.003% lower |

## Options

Only the last was built. The others fell to a counterexample on paper.

| Option | Why not |
|---|---|
| Refuse noise with rare faults | It needs the same test of what is rare, and the built-in circuit at d=3 and d=5 has such classes. |
| Raise every chance to one power below 1 | Bursts then fail long before the common faults are hot, and hide those. |
| Heat a fault by the number of edges that it stands for | A large, harmless burst overheats in the same way. |
| Heat the rare faults by themselves, as was done for fatal ones | It finds only failures that need no common fault. |
| **Tell shots apart by their counts of rare faults, and pin those** | Chosen. The chance of a count is known exactly, so what is left out has a bound that assumes nothing of the decoder. |

## The design

- *What is rare* goes by size and chance together. By chance alone, one burst would drown among ten thousand harmless faults of its class. A size is fatal, shortcut, edge, or the logarithm of the correction's edges.
- *A rare plain edge counts too.* The decoder trusts it, so it does the work of several.
- *Counts are 0, 1, 2, and 3 or more.* Four pinned faults seldom lie in a row, so the last stratum heats its class too, as far as it would need alone.
- *Combinations are taken in the order of their chance,* until the rest are under 1e-4 of the failures. Past 200, the point is refused.
- *Weak spots* were the links of the 1,000 likeliest chains, of all lengths together, so the long code hid the short one there too. Each length now has a spot, with all faults that touch it.

**A wrong guess:** that a class with a tenth of all faults is safe. That was the quiet code's share.

## Checks

The burst now gives 2.02e-13 and 2.17e-13, ± 4%, and the two codes 4.6e-13 ± 8%.

| `bench/splitting.py` | Result |
|---|---|
| `rare`: 30 random models, twice each, before intervals had a least width | 52 of 60 covered the exact sum. Two misses were the interval of no width. Four of the others' models then covered in 78 of 80 more tries. |
| `rare`: 13 of them, four times each, with the final code | 50 of 52 covered. The old code hadn't ended the first model after 40 s on four cores. |
| `burst`: d=11 at 0.01%, with five links at 1e-8 | 1.28e-10 from three estimates, of which one was too low. Stim's shots with the burst certain give 1.32e-10 ± 0.6%, and the code alone has 3.6e-13. |

The built-in circuit at d=11 and d=21 has no rare class. At d=7 with a bulk of 1e-6 and a 1% seam, eleven strata took 3.3 s where one ladder took 1.3.

## What no sampling can show

Among common faults of one size, a few particular ones may defeat the rule with fewer than any chain needs. [They have their own entry](few-faults.md).
