# A short circuit without coordinates took a round too many

**Found by:** a model that wrote none of the code, testing the fixes to clients.

A circuit of 6 rounds had a model of 7, and `rounds_per_shot=7` made 1,141 shots of 1,000. The check passed over models that can't be stretched, and no longer does.
[That check's entry](bug-a_circuit_without_coordinates_keeps_its_own_length.md) has the test and the cost.
