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
- *No noise needs refusing.* Faults of an exclusive group carry a rank, and the first counts. An error too likely for a Poisson process becomes the departures from its likeliest outcome.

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

## In a job

A lease of shots lasts 5 s, and a run may last an hour. So at each visit the lead names all runs that a generator holds, and the generator drops those that it hasn't heard of for 5 s. That needs no message
to renew or cancel, and a lost result simply comes again. The run that all others wait for is dealt to a second machine once it is late. Runs have threads of their own, or they would hold up every count.

## Not done

The aim at d=21 was 10% in 100 s of CPU time, and it is missed: 360 s on an AMD EPYC and 505 s on a busy Xeon, and five tries were stopped unfinished at 600 to 700 s.
The size that 12 trials choose is unsure, and at least 24 runs of it follow. Its failures lie at the seam whether hot or cold, so heating only there should save a factor of 2 to 3. But nothing would then show
whether a failure elsewhere had been missed. Building defects from faults is another 30% of the time.
