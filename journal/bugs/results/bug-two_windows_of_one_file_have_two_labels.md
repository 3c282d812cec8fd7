# Two points of one file had one label

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** Points with `core = 2` and `core = 50` had one name in the discards' table, and one curve in the plot.

**Cause:** Against the file, every other setting was dropped.

**Fix:** Settings that differ within one file label its curves. Points that still share a name add their `noise_id`.

**Test:** `test_one_files_points_have_labels_of_their_own`.

**Cost:** None known. No round's path is touched.
