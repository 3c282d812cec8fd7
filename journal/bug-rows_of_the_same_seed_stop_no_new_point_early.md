# Appended rows of the same seed stop a point early

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to results.

The sweep ended with 1,000 of 5,000 shots, and a warning. Counting appended rows towards a new point's stop caused it.

**Cause, as read.** Rows with the coming run's label are counted, and then left out.

**Test.** `tests/bugs/open/rows_of_the_same_seed_stop_no_new_point_early.py`.
