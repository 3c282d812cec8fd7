# A drill whose new nodes had lower ids deleted a live stream

**Found by:** a model that wrote none of the code, testing the fixes to the operator's tools.

Its file had nodes 0, 7 and 8, and the live cluster 0, 1 and 9. [The entry on drills](bug-a_drill_that_omits_nodes_spares_the_live_cluster.md#the-three-cases-that-this-left) has the cause, the fix and the cost. The script is in `tests/bugs/fixed`.
