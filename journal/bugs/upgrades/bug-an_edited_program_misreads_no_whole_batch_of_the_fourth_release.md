# An edited program misreads 0.3.0's batches of whole shots: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to clients.

One readout error is still a logical error. [The fix for other batches](bug-an_edited_program_misreads_no_shot_of_the_fourth_release.md) says why nothing can tell the programs apart here.

We checked that with 0.3.0 itself. One program reads the logical bit from qubit 0 and gets the results 100, and another reads it from qubit 2 and gets 011. Their right answers are 0 and 1.
A node stored one model for both streams, and the same bytes for their rounds and notes. So whatever reads one rightly misreads the other.

The script is in `tests/bugs/open`.
