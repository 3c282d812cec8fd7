# `analysis/` kept the fits of older circuits

**Found by:** a model that wrote none of the code, testing sweeps.

**How it showed:** Mended files were swept into the same directory. Their fit was refused in silence, and the old threshold stayed.

**Cause:** A sweep without fits left `analysis/` alone.

**Fix:** If there is an `analysis.json`, it is written anew, its plots go, and the reasons are printed.

**Test:** `tests/results/test_analysis_claims.py`: `test_a_sweep_leaves_no_fits_of_older_circuits`.

**Cost:** None.
