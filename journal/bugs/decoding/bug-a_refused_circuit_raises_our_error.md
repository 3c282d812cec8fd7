# A circuit that Stim refuses raised a plain `ValueError`

**Found by:** a model that wrote none of the code, checking the manual.

**How it showed, and why:** The manual promised `seamgrid.Error`, but `circuits.py` doesn't load the extension module that defines it. At first the page was changed.

**Fix:** It loads that module when it refuses.

**Test:** `test_a_circuit_that_stim_refuses_raises_our_error`, seen failing without the fix.

**Cost:** None.
