# A finished restore excused the copy of a node that it had never met

A model that wrote none of the code found this in the first fix for [a finished restore](bug-an_earlier_restore_excuses_no_copy_of_a_new_stream.md). That entry has the cause, the fix and the test.
