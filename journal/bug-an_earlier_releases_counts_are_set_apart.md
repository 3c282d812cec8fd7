# Counts from before and after a change of windows are added up

**Found by:** a model that wrote none of the code, testing the fixes to sweeps' results.

**How it showed, and why:** The few circuits whose default windows were corrected keep their decoder's name and their `noise_id`.
`analyze` adds two users' rows of them, and an old row that states no rounds isn't superseded.

**Fix:** None yet, and none was tried. The changelog says to keep those results apart.

**Test:** Its script, which is expected to fail.

**Cost:** None known.

**Left open:** A point whose model differs from the earlier compiler's needs a label of its own. The cached device would have to
say so.
