# Damage to a frame's length and body silenced its connection

A model that wrote none of the code found this in the first fix for [a damaged length](../decoding/bug-a_damaged_frame_length_ends_its_connection.md). That entry has the cause, the fix and the test.
