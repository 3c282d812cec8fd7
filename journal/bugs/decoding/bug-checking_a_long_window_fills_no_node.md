# Comparing one long window with the reference filled a generator

**Found by:** a model that wrote none of the code, testing limits.

**How it showed:** Whole shots of 100,000 rounds at d=25 took the generator past 3 GB.

**Cause:** Only the reference's time was bounded, and its memory follows the window's detectors.

**Fix:** Windows of over 8 million detectors aren't compared. The report's count of compared rounds shows that.

**Test:** `test_a_window_too_large_for_the_reference_is_not_compared`.

**Cost:** Streams' corrections of such windows are still checked against their syndromes, but their edges aren't compared. Unlogged shots of that size get neither check.
