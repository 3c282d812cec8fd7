# Two distances with a count of qubits got no Λ

**Found by** a model that wrote none of the code, testing clients and results.

**Cause.** A key had to rise or fall with three distances to count as following them, since any two values do.

**Fix.** With two, a key that is named like a size does too. Taking every key would join two experiments that differ in a real setting.

**Test.** `test_sizes_may_follow_the_distance_and_lengths_only_in_proportion`.

**Cost.** None.
