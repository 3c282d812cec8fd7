# `consumer.model` refuses some circuits' single rounds: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to clients.

It takes perfect readout and no coordinates. It is the cost of [the fix for matrices](bug-a_consumers_model_streams_a_matrixs_syndromes.md), whose entry says why it stays. The script is in `tests/bugs/open`.
