# Curves against a fidelity were said not to cross

**Found by:** a model that wrote none of the code, testing clients and connectors.

**How it showed:** With the keys `p` and `fidelity`, `analyze` said "the curves don't cross: try higher noise". They cross at p = 0.109.

**Cause:** The search took the noise to rise with the key, and the alphabet chose between keys with equally many values.

**Fix:** Where rates fall along the key, the fit is against its inverse. Of keys that tie, one with a noise's name is taken.

**Test:** `tests/results/test_analysis_claims.py`: `test_a_threshold_is_found_along_a_key_that_falls`.

**Cost:** The default key can change where two tie.
