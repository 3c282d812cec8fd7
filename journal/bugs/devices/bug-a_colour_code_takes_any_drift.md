# New noise for a colour code was refused as "other edges"

**Found by:** a model that wrote none of the code, testing the fixes to programs. 0.3.0 has it too.

**How it showed:** `with_noise` refused 32 of 72 drifts of Stim's colour code of distance 3, and 8 of the 24 of only 5%. Its advice to give both some of every kind of noise couldn't help.

**Cause:** The compiler [splits](../../../docs/models.md#splitting-and-rejoining) edges by their probabilities. In that code nearly every edge is loose, so a little drift changes which are split. Those are absent and come last, so the edges had another order.

**Fix:** If the new noise's own choice gives other edges, it takes the program's. Its own goes first, so noise that was taken before keeps its model.

**Wrong guess:** That the parts had changed. None of 504 drifts of seven surface and repetition codes was refused, so parts aren't forced.

**Test:** `tests/devices/test_program_drift.py`. All 72 drifts are now taken. Three that had been refused gave 215, 190 and 200 errors in 3,000 shots that alternate between the two noises, for a decoder's 212, 188 and 184.

**Cost:** Such noise is weighed twice.
