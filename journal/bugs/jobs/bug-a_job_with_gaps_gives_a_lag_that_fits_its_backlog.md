# A job whose gaps fell behind showed no lag

**Found by:** a model that wrote none of the code, testing the fixes to jobs. No release had it.

**How it showed:** Ten million rounds behind, it gave a worst lag of 0.15 s.

**Cause:** Once gaps had threads of their own, corrections were read at once, and queued unseen.

**Fix:** A reader takes no more while its gaps are being found.

**Test:** `test_gaps_that_fall_behind_show_as_lag`.
