# Splitting missed the few faults that defeat a rule

## The problem

Heat multiplies a way of failing by its power for each fault. So a way with one fault fewer than the usual is scarcer among hot failures by the whole heat, and if no run meets it, all agree.
[Rare faults](rare-faults.md) were already treated apart. But a rule can also fail on a few *ordinary* faults, with less than half a chain.

Decoding every pair of faults at d=5 showed that this is no oddity. With 2 or 5 rounds, at 1e-6 and 1e-8, `plain` fails on no pair, `correlated` on 146 to 959, and `ensemble` on 41 to 275.
So many are met, and only make the runs very slow. `tests/few_faults.py` takes a dozen errors out of the noise, so that one pair is left. The truth is its chance, plus the rate without it.

| Case | True | Before | Now |
|---|---|---|---|
| One pair, at 1e-9 | 4.5e-21 | 6.1e-23 ± 7% | 20 of 20 intervals cover |
| One pair, at 1e-8 | 5.05e-19 | 6.1e-20; 0 of 8 cover | 8 of 8 |
| One pair that makes half the rate, at 1e-5 | 8.1e-11 | 12 of 19 cover, most of them cut off at 9 s | 10 of 10, in 1 s each |
| Four links of 13 that the decoder's model trusts too much, at 1e-4 | 1.02e-16 | 1.8e-18 ± 20% | 3 of 3 |

**A wrong guess:** that it takes noise thousands of times below the threshold. The last two rows are only hundreds of times below it.

## The cure

- **Decode all pairs,** where they are fewer than the tries that it would take to meet one, and at most 5e7. The failing ones become a weak spot. That is exact for two faults.
- **Size runs by the heat.** With four shots for each unit of heat, one shot of a way with one fault fewer at most doubles a run. A small model needs only enough tries to draw each set.
  With the searches switched off, this alone covered the third row 10 times of 10, in 16 to 32 s each. A point whose shots wouldn't fit in memory is refused. That takes a heat of about 60,000.
- **The standard error allows for one such shot unseen.** So it is at least one over the runs, and 1% needs 100 of them.
- **Search the decoder's own graph.** Chernoff's bound ranks its chains by their weights against their true noise. The most trusted links of the first 2,000 are then really decoded, and any failing set
  that would be scarce when hot becomes a weak spot. That found the last row, which has three faults fewer than usual.

Not built: decoding all triples, which are 2e11 at d=7; and refusing a decoder's model that differs from the noise, which would leave the pairs and lose noise that isn't graph-like.

## What no method can promise

To splitting, a decoder is a function from faults to right or wrong. Change it on one set of four faults, of about 1e18 at d=13, and the rate at low noise is that set's chance.
No sample tells the two functions apart. Only a proof about the rule could, and a rule with guidance has none: it already fails on pairs at d=5.

`splitting_finds_faults_that_mislead_by_guidance` builds such a case. The decoder's model has correlations that the noise lacks, so that one fault makes ten links of a chain look likely.
Splitting gives 1.8e-18 for 1e-16. Trying each chain with its strongest guide would find that one, but not the same with two guides.
We have no such case with a model that is true to its noise.

That case [was fixed later](../bugs/splitting/bug-splitting_finds_faults_that_mislead_by_guidance.md), with any number of guides.
