# An edited program misread 0.3.0's batches of whole shots

**Found by:** a model that wrote none of the code, testing the fixes to clients.

One readout error was still a logical error. [The fix for other batches](bug-an_edited_program_misreads_no_shot_of_the_fourth_release.md) says why nothing can tell the programs apart here.

We checked that with 0.3.0 itself. One program reads the logical bit from qubit 0 and gets the results 100, and another reads it from qubit 2 and gets 011. Their right answers are 0 and 1.
A node stored one model for both streams, and the same bytes for their rounds and notes. So whatever reads one rightly misreads the other.

**Fix:** An unread batch of 0.3.0 is trusted only if it starts or ends in mid-shot, where the converter's state names the program. For any other, `open_program` is refused unless it is given `is_same_program=True`.
Newer batches after it prove nothing, since 0.4.0 took the old ones on trust.

**Tests:** the script of this name, and `test_whole_shots_of_c689fd7a_need_the_callers_word_until_they_are_read`.
