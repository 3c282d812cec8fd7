# A program's edge took the observables of one error

**Found by:** a model that wrote none of the code, testing programs.

**How it showed:** At distance 2, a program made 1,874 errors where a device made 617.

**Cause:** An edge got the effect of its likeliest single error. A model's edge gets the observables that are likeliest in sum.

**Fix:** Errors are summed by what they flip, once that is carried to one block. An edge whose errors all agree keeps its old effect.
Only errors with just the edge's detectors are summed, not pieces of larger ones. And new noise keeps the first noise's choice, since rounds name no effects. Both matter only at distance 2, and stay open.

**Test:** `test_a_programs_edge_takes_the_observables_that_are_likelier_in_sum`, against PyMatching.

**Cost:** A short list for each edge while a program compiles.
