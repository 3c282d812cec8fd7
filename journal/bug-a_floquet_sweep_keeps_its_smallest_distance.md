# A Floquet family gets two curves

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to results.

Sizes 3 and 6 got no Λ. Naming rows by their model's version caused it.

**Cause, as read.** Whether a model has mostly hubs goes by its size.

**Test.** `tests/bugs/open/a_floquet_sweep_keeps_its_smallest_distance.py`.
