# A rate per round was too high where observables fail partly together

**Found by:** the simulations in [sweep-results.md](../../decisions/sweep-results.md).

**How it showed, and why:** Flips cancel only if their sets of observables match, and the estimate let each observable's cancel by themselves. Against exact
distributions, with a third of the shots failing, it was 8% high for two observables under depolarizing flips, and 12% for random sets of six. With half failing it was
15 and 27% high, and the interval's low end was up to 6% above the truth.

**Fix:** The estimate takes mistakes that each flip every observable by a chance of its own, and finds the count of them that gives the
shot's rate. Any two observables are such a case, and so are independent ones, copies and random sets.

Three or more can't be settled by these counts. In 17 kinds of sets, with a third failing, the value was within 3% for 14, and at worst 11% low: two groups that each always fail
together. So the interval's high end is a bound for any sets, and its low end allows for a third fewer cancellations. That third comes from trial: with 10⁹ shots, the interval held
the truth for each of 50,000 random choices of sets.

**Test:** `ErrorRate.ThePerRoundValueIsRightForAnyTwoObservablesAndForRandomSets` and `ErrorRate.ThePerRoundIntervalCoversAnySetsOfObservables`.

**Cost:** Up to 5 ms for a point of 256 observables. The value can now be low, where it was only ever high.

**A wrong guess:** that the old estimate bounds the truth from above, and the new one from below. Each failed by under 1%.
