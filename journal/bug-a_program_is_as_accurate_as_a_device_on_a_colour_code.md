# A program makes more errors on the colour code of distance 3: not fixed

**Found by:** a model that wrote none of the code, testing clients and results.

**How it shows:** 959 errors for a decoder's 768. Most shots that differ have the same edges.

**Cause:** Its edges have rivals. The compiler sums all the pieces that Stim splits errors into, with their observables. A program's error model has no observables, so it sums only the whole errors of up to two detectors.
On the three edges that we looked at, the program's choice is right when the edge comes alone, and the decoder's suits the commoner case that it is a piece.

**What was tried:** Splitting each Pauli of a channel into others of that channel, and adding its chance to each piece. That gave 960. It also changed the stored surgery's outcomes, so it was dropped.
Probably it takes Stim's very pieces, whose choice depends on the observables.

**Test:** The script of this name in `tests/bugs/open`.
