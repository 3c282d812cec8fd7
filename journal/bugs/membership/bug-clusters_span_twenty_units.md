# The test of clusters that span twenty units no longer checked that

**Found by:** a model that wrote none of the code, reading the history.

**How it showed, and why:** When the kernel was rewritten, the test lost its way to see clusters, and required only some regrowth.

**Fix:** It finds each cluster's defects from the kernel's filled edges, and requires twenty units again. That showed that its shots no longer had such clusters: under
today's rule the widest spanned 14 units in the first test's shots, and 15 in its successor's. So the noise is now 0.8% with a 30% seam, from 0.4% and 20%. The widest spans 53 of 96 units,
and both protocols give the reference's edges under each rule.

**Test:** `GridTest.ClustersOnACutSeamSpanTwentyUnits`.

**Cost:** None known.
