# A program refused an error that Stim splits with a remainder

**Found by:** a model that wrote none of the code, testing published circuits.

**How it showed:** Blocks whose joined circuit a device decodes were refused: "an error is split into a piece that no Pauli nearby gives".

**Cause:** Stim may split an error into known edges and a remainder that no error gives alone. A program finds each edge's effect from a Pauli with just its detectors.

**Fix:** A remainder gets the bits of its whole error, less those of the other pieces. They are carried to the whole error's block for that. A second trace finds them, only for shots that have a remainder.
An effect lies in one block, so a remainder is still refused if another piece has a cause only in a later block, or flips an earlier one's observable. The message gives the remedy.

**Test:** `test_a_program_takes_an_error_that_is_split_with_a_remainder`, against PyMatching, with the observable on either piece.

**Cost:** None.
