# Resuming from `consumer.model` shifts a matrix's shots

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to arrays.

600 rows gave 331 complete shots, of which 294 were wrong.

**Cause, as read.** Only the decoder's own model knows its padding.

**Test.** `tests/bugs/open/a_consumers_model_streams_a_matrixs_syndromes.py`.
