# A tenth of splitting's intervals lay below the rate

**Fixed.** A model that wrote none of the code found it, testing splitting.

At d=3 in the X basis, across a 10% seam, 14 of 120 intervals lay wholly below a count of 5,000 errors.

**Cause.** Runs are skewed. Of 1,406 at that point, the median was 0.71 of the mean, one in a hundred was 6 times it, and the highest 14 times. A set without its high runs is both low and narrow.

**Fix.** The upper end allows for one unseen run that exceeds the mean by K times it: a factor of 1 + K / runs, with K = 6. That is also the form of Edgeworth's term for skew.

These are the shares of 700 intervals that lay below the mean, when runs were drawn again under the real trials and stop rule.

| Runs | `max_relative_error` | K = 0 | 3 | 5 | 8 |
|---|---|---|---|---|---|
| That point's | 0.2 | 8.0% | 1.7% | 0.6% | 0 |
| | 0.1 | 7.0% | 1.4% | 0.4% | 0 |
| | 0.05 | 7.6% | 4.6% | 3.1% | 1.3% |
| Made up: one in forty is 8 higher | 0.1 | 20% | 2.4% | 0.3% | 0 |
| | 0.05 | 21% | 14% | 8.7% | 3.1% |

So a heavier tail than we have met would still miss too often at 5%. A K in proportion to the spread did no better, since the misses have little spread.
A least variance of 0.3 wasn't tried: it would multiply the runs of points that have no tail.

**Cost.** No time. With 24 runs the upper end is a quarter higher, and with 100, 6%. An estimate weighs less in a fit.

**Tests.** `Splitting.FewIntervalsOfSkewedRunsLieBelowTheirMean`. `SplittingByRule.GivesTheExactSumOfARepetitionCode` asks for 5% again, as it first did.
