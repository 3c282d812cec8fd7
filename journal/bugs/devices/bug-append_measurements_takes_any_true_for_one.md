# `append_measurements` misread booleans whose bytes aren't 1

**Found by:** a model that wrote none of the code, testing the streaming clients.

**How it showed, and why:** Stim's converter reads a boolean's byte, so a buffer with 0xFF for true gave other events: 1,174 logical errors in 2,000 shots, for 3.

**Fix:** Booleans are made 0 or 1 first, the sweep bits too. What Stim refuses raises `seamgrid.Error`.

**Test:** `test_append_measurements_takes_any_true_for_one`, seen failing without the fix.

**Cost:** A copy of the array. Not measured.
