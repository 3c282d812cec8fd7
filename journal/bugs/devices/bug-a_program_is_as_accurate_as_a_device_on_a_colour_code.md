# A program made more errors on the colour code of distance 3

**Found by:** a model that wrote none of the code, testing clients and results.

**How it showed:** 959 errors for a decoder's 768. Most shots that differed had the same edges.

**Cause:** Its edges have rivals. A program gave each edge the effect that is likeliest when it comes alone. The compiler also counts the pieces that Stim splits larger errors into, and there those are commoner.

**Fix:** Edges whose rivals differ in an observable that the shot determines choose again. An edge, or two pieces of one error together, change if that makes it likelier that a single error's pieces flip just what it flips.

| Errors in 15,000 shots of 21 rounds, under `plain` | Before | Now | A decoder |
|---|---|---|---|
| Uniform noise | 741 | 574 | 592 |
| Mostly gates | 1,278 | 814 | 992 |
| Mostly data and readout | 396 | 366 | 387 |
| Mostly readout and resets | 475 | 342 | 347 |

**What failed:**
- Splitting each Pauli into others of its channel gave 960 for 959. We guessed that it takes Stim's very pieces, which was wrong.
- Changing one edge at a time gave 1,859 for 1,913, where the decoder has 1,506. Errors that span two rounds tie such edges into a chain, and each alone is held by its neighbours.
- Counting every outcome changed the stored surgery's random ones. Its rivals differ by a stabilizer, so they are equally right.

**Test:** The script, and `test_each_goes_on_as_the_release_did` for the surgery.

**Cost:** A program with such rivals is traced twice more while it compiles, and [its rounds note the new choices](../upgrades/bug-a_programs_stored_shots_keep_their_outcomes.md). At distance 2, where rivals nearly tie, four kinds of noise gave 2,004 errors for 1,952 before, and a decoder's 2,011.
