# A producer was told of a loss that never came

A model that wrote none of the code found this in the first fix for [a dropped history's promise](bug-a_dropped_history_fences_no_live_client.md). That entry has the cause, the fix and the tests.
