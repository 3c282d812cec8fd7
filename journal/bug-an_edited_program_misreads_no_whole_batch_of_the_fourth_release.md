# An edited program misreads 0.3.0's batches of whole shots: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to clients.

One readout error is still a logical error. [The fix for other batches](bug-an_edited_program_misreads_no_shot_of_the_fourth_release.md) says why nothing can tell the programs apart here. The script is in `tests/bugs/open`.
