# Rates too low to count

## The problem

At d=51, a hundred errors at 1e-9 take 190 core-hours, and our projections were too hopeful. A Python study had cooled a population of failing shots from a high noise
to the real one, and got 3e-13 to 11% in 426 s. One of its ten checks was 28% high, unexplained.

**Roofline.** Each halving of the rate needs some shots decoded. With every decode telling, 1e-12 to 10% would take about 40 steps of 4,000 decodes: 10 s at d=21.
All above that is shots that resemble each other, since a failing chain changes slowly.

## How a step cools

Costs are the variance of a run's logarithm times its thousands of decodes, so lower is better. Each is from 30 to 36 runs, and is good to about 30%. The circuit has two modules,
d rounds, 0.1% and a 1% seam, under `correlated`.

| Step | d=15 | d=21 | |
|---|---|---|---|
| Reweigh each shot by its number of faults, as the study did | 92 | 611 | A hot shot has 1,000 faults, of which 12 matter. The weights are all noise from the others. |
| Take faults out, and keep what still fails. Add the shots that more faults would mend, by their weights. | 11 to 22 | 35 to 104 | One run in thirty was over 30 times too high: those weights still swing with all faults. |
| **Take faults out, and weigh a survivor by the tries until putting some back leaves it failing** | 25 | | Chosen. No weight depends on harmless faults. The figure is a whole sweep's, with its trials. |

Taking faults out alone would be wrong, since a fault can also mend a shot: each step would lose 5 to 15%.

| Stirring between steps, at d=21 | Cost |
|---|---|
| None | 94 |
| **Draw a tenth of the faults afresh, twice** | 35 |
| The same, six times | 65 |
| Once, with 90 steps and not 40 | 70 |
| Slide a tenth to a mechanism that shares a detector, twice | 75 |
| Half of each | 45 |

**A wrong guess:** that sliding would win by far, since a fresh fault seldom lands on a cold chain. It is in `experiments/splitting-moves`.

## Why the interval covers

- *A run has no bias,* however small. Its heats come from a scouting run with a fixed key, never from its own shots.
- *Small runs mislead all the same.* Most fall short, and a rare one makes up for it. So trials choose a size at which the logarithms have a variance of 0.3.
  They never count: keeping trials because they happened to agree would favour low ones.
- *Runs count in the order of their numbers.* Otherwise a stop would favour quick ones, and the result would depend on the cores.
- *Weak spots are heated by themselves.* A lone `error(1e-13) L0` beside a repetition code is 1e-11 when the code fails 1% of the time, so no run would meet it. A failing shot now belongs to the first of three
  sets whose own faults make it fail: fatal single faults, the likeliest chains, and all. That is exact for any sets. Heating rare faults more than others would only hide the long chains instead.
  That still missed bursts, and [strata of rare faults](rare-faults.md) have replaced the first set.
- *Every channel is exact.* Faults of an exclusive group carry a rank, and the first counts. An error too likely for a Poisson process becomes the departures from its likeliest outcome.

## Very low noise

**A wrong guess:** that taking faults out always beats reweighing. At d=5 and p=1e-7 the trials asked for runs 81 times the least size. That rate comes from 896 pairs of faults that the rule gets wrong,
which are scarce among hot failures, and losing half the shots by chance at each step lost them. Such shots have hardly any harmless faults, so a step that takes out less than one now only reweighs. That point then
took 36 s, where it had not ended after 97, and a repetition code at 8e-16 took 4.7 s, not 33. Each is one run. Decoding all pairs gives 5.49e-13 for that point. Forty estimates average 5.36e-13, and all their intervals cover it.

## The study's 28%

The study had 7.1e-8 ± 3% by splitting and 5.5e-8 ± 8% by counting, at d=11 under version 1 of the rule. Under version 2:

| Method | Per round |
|---|---|
| Counting, 626 errors | 4.88e-8 ± 4% |
| The study's own script, 192 runs | 4.98e-8 ± 1.4% |
| This code, 100 estimates | 4.87e-8 ± 1% |

So neither method has such a bias at that point, and the gap was most likely chance. One of our own first 23 comparisons was as far off, the other way, at this very point. We didn't count under version 1 again.

## A bias that wasn't

The first 31 comparisons with counts were low by 0.6 standard errors on average, which is over three standard errors of that average. So four of the points, with the three lowest that were cheap, were counted to about 1% or better,
and estimated 100 times each. The means were off by -0.1%, +0.1%, +0.7% and -0.9%. A fresh set of 26 comparisons then averaged -0.14. Lattice surgery at d=7 was low both times, by 1.9 and 1.7 standard errors, and has had no closer check.

Later, with rare faults pinned, 25 of 26 overlapped, with a chi-squared of 49, which chance gives once in 250 times. The miss was d=7 under `accurate`, at -3.7: 8.3e-8 from 100 errors, against 5.5e-8.
A count of 494 errors then gave 6.0e-8, and six estimates averaged 5.9e-8. So the first count was the one that was off.
With [few faults sought](few-faults.md), new estimates overlapped 23 of those same counts, with a chi-squared of 40. The five that had been furthest off were counted again:

| Point | 100 errors | 494 to 817 errors | Mean of both builds' estimates | Their range |
|---|---|---|---|---|
| d=7, `accurate` | 8.29e-8 | 6.01e-8 | 5.83e-8, of 8 | 5.45 to 6.22 |
| d=5, X basis, 10% seam | 2.52e-6 | 2.35e-6 | 2.20e-6, of 13 | 1.83 to 2.34 |
| d=15, 4% seam | 1.49e-6 | 1.25e-6 | 1.14e-6, of 8 | 1.03 to 1.20 |
| d=13, 0.3% | 4.06e-6 | 3.11e-6 | 3.29e-6, of 8 | 3.17 to 3.54 |
| d=7, three modules | 1.52e-5 | 1.69e-5 | 1.78e-5, of 2 | 1.62 to 1.93 |

The means are within 9%, and the third is 2.3 standard errors low. But the lowest estimates of the second and third rows, each said to be good to 5%, were 22% and 17% low. The likely cause, which no run isolates,
is that a point stops early when it hasn't yet had one of its rare high runs.

## The same check under method 2

Those comparisons predate `kSplitMethod` 2 and the upper end's allowance for skew. So `bench/splitting.py repeats` ran at c5f07634, with a fresh count for each point and a fresh seed for each estimate. Each estimate asked for 5%.

| `--point` | Errors counted | Per shot | Estimates | Their mean, beside the count | Their range, as shares of it | Their spread | Intervals below, and above, the count |
|---|---|---|---|---|---|---|---|
| 11: d=5, X basis, 10% seam | 4,445 | 1.092e-5 | 100 | -1.0% | 0.87 to 1.09 | 5.0% | 0, 0 |
| 22: d=15, 4% seam | 1,600 | 1.774e-5 | 40 | +1.0% | 0.89 to 1.12 | 5.3% | 0, 2 |
| 2: d=3, X basis | 400 | 4.38e-7 | 28 | -4.1% | 0.83 to 1.04 | 5.5% | 2, 0 |
| 3: d=3, X basis, `plain` | 400 | 2.08e-8 | 40 | -4.6% | 0.88 to 1.07 | 5.2% | 0, 0 |
| 15: d=7, three modules | 400 | 1.15e-4 | 3 | +4.4% | 0.97 to 1.11 | | 0, 1 |
| 21: d=13, 0.3% | 400 | 4.21e-5 | 3 | +4.2% | 1.00 to 1.09 | | 0, 0 |
| 0: d=3 | 400 | 4.62e-5 | 3 | +2.6% | 0.99 to 1.06 | | 0, 0 |
| 4: d=3, four modules | 400 | 9.32e-7 | 3 | +2.3% | 1.01 to 1.04 | | 0, 0 |
| 5: the same, X basis, `accurate` | 400 | 3.15e-7 | 3 | -1.5% | 0.96 to 1.02 | | 0, 0 |

Every mean is within one standard error of its count, and the spreads are what the estimates claim. 218 of 223 intervals hold the count itself, which has an error of its own. So nothing was changed.

The first two rows are the points that were 22% and 17% low. Their earlier counts were 8% and 6% above these longer ones, and against these, those two estimates were 16% and 13% low. They were also the lowest of 13 and of 8.

**A wrong guess:** that points 2 and 3 scatter too much. Their first three estimates each had a spread of 12%, so we ran more until the time was up. The rows include those three.

The other 14 points, with d=7 under `accurate`, and lattice surgery weren't repeated, for want of CPU time.

## In a job

A lease of shots lasts 5 s, and a run may last an hour. So at each visit the lead names all runs that a generator holds, and the generator drops those that it hasn't heard of for 5 s. That needs no message
to renew or cancel, and a lost result simply comes again. The run that all others wait for is dealt to a second machine once it is late. Runs have threads of their own, or they would hold up every count.

## Heating only near the seam

The aim at d=21 was 10% in 100 s of CPU time, and it is missed. On a busy Xeon, three seeds took 239 s to 9.8%, 414 s to 10.1% and 397 s to 12.4%, with runs of sizes 4, 8 and 6.

**A better roofline.** 45 steps that each halve the shots add a variance of 45/N. A shot takes 3.6 decodes a step, of 75 µs each on that machine, and the hot start as much again. So even shots that
never resembled each other would take about 80 s. The figure at the top took a hot shot to cost what a cold one does. Only cheaper shots can do much better.

Here a cost is a run's relative variance times its defects, at 75 ns each, so 1 means 100 s. Each is from 64 to 200 runs. Their tails are heavy, so it is good only to a factor of about 1.5.

| Faults | Cost |
|---|---|
| All, with half the hot tries | 1.9, or 3.8 by the logarithms |
| All, with smaller steps and larger stirs, or with four stirs | 4.2, 4.7 |
| Within three edges of the seam: 32% of the faults, and 96% of the failures | 2.2, or 3.6 by the logarithms |
| The same, with the heat to the power 0.7, 0.5 or 0.25 off the seam | 1.8, 1.4, 3.6 |
| At 0.5: one or four stirs | 2.6, 1.3 |
| At 0.5: stirs of half or 1.75 times the size | 1.6, 1.0 |
| At 0.5: 30% survive a step | 8.7 |
| Strips of 0, 1 and 3 edges and then all, each counting what the last didn't, at the best efforts | 1.8 |
| Strips of 1 and 3, with smaller steps, and without the rest | 1.3 |

**Wrong guesses:** that a third of the faults would cost a third, when the variance rose as much; and that larger steps would win, as they do for independent shots.

None was adopted, and they are in `experiments/splitting-regions`. Less heat off the seam hides a chain that runs beside it, which is [the very bug](rare-faults.md) that had just been mended. Strips are sound, but they gain
by giving all faults tiny runs, whose intervals cover badly. With trials and the rest they would take about 150 s, so they need their own check of coverage and would still miss.

What was adopted: faults flip their detectors from eight packed bytes, and the generator's vector code lists the defects. Those two fell from 24% of the time to 12%, and a defect costs 15% less, in three turns each.
Drawing faults in a batch changed nothing, and is still 10%.

## A hotter start

The hot start takes half the time, so beginning where 8% of shots fail should have halved the cost. These are CPU seconds to 10% at d=15, each from 200 s of runs on a busy Xeon.

| Start | Seconds |
|---|---|
| At 0.8%, as it is, measured twice | 32, 67 |
| The same, with a quarter of the tries | 28 |
| At 8% | 44 |
| At 8%, with four stirs, or with stirs 1.75 times the size | 79, 67 |
| At 3%, with half the tries, and three stirs 1.5 times the size | 47 |

None stands out from the first row's own spread, so nothing changed. Fewer tries would also meet [scarce ways of failing](few-faults.md) less often. `experiments/splitting-regions/hotter-start.patch` has the switches.
