# One file had two distances

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** With `modules=2x1` in the files' names, sinter's rows had twice the distance of the sweep's.

**Cause:** A row without `file` was taken for the built-in circuit, whose `d` is one module's.

**Fix:** Other programs' rows go by the sweep's rows with the same keys.

**Test:** `test_two_decoders_of_one_file_have_one_distance`.

**Cost:** Alone, rows with `modules` are still read as the built-in circuit's. The table shows the distance that was used.
