# Lengths called `r` shared a curve

**Found by** a model that wrote none of the code, testing clients and results. sinter's rows of 5, 10 and 30 rounds at d = 3, 5 and 7 were fitted together.

**Cause.** Any key but `rounds` might follow the distance, as a count of qubits does.

**Fix.** Without `rounds`, a key with a usual name for them must follow it in proportion. It gives no rates per round, since its name is only a hint. Any other key is still named in the fit's title.

**Test.** `test_sizes_may_follow_the_distance_and_lengths_only_in_proportion`.

**Cost.** An `r` that means something else can cost a fit.
