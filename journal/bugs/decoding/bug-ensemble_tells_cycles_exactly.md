# `ensemble` told cycles apart by a hash

**Found by:** a model that read the project's own records.

**How it showed:** It never did. Two cycles with one 64-bit sum would have given other edges than the reference's.

**Cause:** The splicer kept only the hashes of the cycles that it had tried or remembered.

**Fix:** It keeps their edges, so a collision costs only a comparison.

**Test:** We built no colliding pair, so no test fails without this. The comparisons with both references cover the new code.

**Cost:** None that we could measure: 52 µs a shot against 55, at d=9 and 0.7% on a busy machine.
