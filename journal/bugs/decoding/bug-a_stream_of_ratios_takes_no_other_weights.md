# A stream of ratios was resumed by a graph with other weights

**Found by:** a model that wrote none of the code, testing the rivals of such graphs.

**How it showed, and why:** Its shots were decoded by the old weights. Version 7 is above 3, so the stream passed for an earlier release's form of the graph, by a comparison that ignores ratios.

**Fix:** A model of ratios resumes only its own stream or its former's.

**Test:** `test_a_stream_of_ratios_takes_no_other_weights`.

**Cost:** None.
