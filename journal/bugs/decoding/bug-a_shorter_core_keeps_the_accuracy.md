# A shorter core doubled the errors of a noisier phase

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** The buffer comes from the period's noise. The default core keeps junctions out of the head, and a
chosen one let them in.

**Fix:** If the head is a phase of its own and a junction would lie in or just after it, the buffer covers the whole head. A
compiled model has no probabilities, so nothing less can be shown to be enough.

**Test:** `tests/decode/test_phases.py`: `test_a_shorter_core_keeps_the_accuracy_in_a_noisier_phase`.

**Cost:** More work and delay for those circuits, even if their head is quiet, unless `buffer` is given. Such a model has another
id, so a sweep's points of it start afresh. Stored streams resume with their own model.
