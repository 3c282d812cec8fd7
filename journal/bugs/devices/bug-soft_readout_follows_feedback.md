# Soft input shifted the wrong edges where a result controls a gate

**Found by:** two models that wrote none of the code, testing devices and the decoder's answers.

**How it showed:** With ancillas reset by feedback, soft input made 589 errors, and 269 once Stim had inlined the feedback.

**Cause:** It took the detectors that *name* a result for those that a wrong one flips. A wrong result also applies the wrong gate.

**Fix:** One trace back through a shot gives each result's detectors and observables. The plans are made for that whole shot, and then folded where they repeat, as the steps are. The search by name is gone, with its guess at how far to look. Both circuits now give 269.

**Test:** `test_feedback_is_followed`. `tests/decode/test_equivalent_circuits.py` draws codes, writes each in seven ways, and compares them with each other, with Stim and with PyMatching rebuilt for the probabilities.
Its first form held each code to PyMatching's errors, and one of distance 4 had 81 against 47. A hard decoder built with the same probabilities had 73, so that is union-find's own. Each code is now held to that decoder, and their sum to PyMatching.

**Cost:** Opening takes a second trace. A stored device may have saved too few of its last probabilities for the new plans, and those few results then keep the circuit's noise.
