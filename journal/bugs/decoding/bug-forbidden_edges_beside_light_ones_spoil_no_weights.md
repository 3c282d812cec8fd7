# Forbidden edges among the others flattened them again

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** With 60% of a check matrix's edges forbidden by a weight of 100 to 10,000, and lying among the others,
it made up to 554 errors in 5,000 shots where PyMatching makes 3. [The fix for soft
erasures](../devices/bug-soft_erasures_forbid_no_ordinary_edge.md) took the lighter edges for erasures, since ratios can't tell the two
apart.

**Fix:** Such a graph is no longer put in either class. The lighter edges keep their ratios, and the leap shrinks to 6 times. That
gives 6 errors. A leap of 12 gave 26 errors, and one of 8 gave 21.

**Test:** `test_a_majority_of_forbidden_edges_among_the_others_flattens_none`, against PyMatching, seen failing without the fix.

**Cost:** The first version did so in any unit, which [made soft erasures costly](../devices/bug-soft_erasures_beside_uniform_noise_stay_cheap.md).
