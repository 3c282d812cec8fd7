# A fix for forbidden edges made soft erasures costly

**Found by:** a model that wrote none of the code, testing the fixes to graphs' weights.

**How it showed, and why:** At distance 35, with 47% of the edges erased and the rest equal, there were 538 errors where 0.2.0
makes 333. [The compromise](../decoding/bug-forbidden_edges_beside_light_ones_spoil_no_weights.md) gave an erasure a sixth of an ordinary
edge's weight, and long erased paths add up. It had been tried only at distance 15.

**Fix:** No rule on ratios serves both graphs, so there the size of the heavy weights decides. Up to 50 they can be real log-odds,
and the lighter ones are erasures.

**Test:** `test_long_paths_of_soft_erasures_stay_cheap`, against PyMatching, seen failing without the fix.

**Cost, [since mended](bug-long_paths_of_soft_erasures_stay_cheap.md):** In this one kind of graph the unit matters. Soft erasures in weights that were scaled past 50 get the compromise, and
marks that were scaled below it flatten the others.
