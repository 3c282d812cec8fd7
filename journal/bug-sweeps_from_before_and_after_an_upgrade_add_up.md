# One file's sweeps from before and after the upgrade aren't added

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** The old row's `noise_id` has no length, so nothing shows that it is the
same circuit. `analyze` keeps them apart, and refuses the fit.

**Fix:** None yet, and none was tried. Extending the old directory does add them.

**Test:** Its script, which is expected to fail.

**Cost:** None known.

**Left open:** A new point could name the `strong_id` that it would have had.
