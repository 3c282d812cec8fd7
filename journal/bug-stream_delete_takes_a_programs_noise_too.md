# `stream delete` leaves a program's noise

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing operators' tools.

Its side streams stay, and count against the limits.

**Cause, as read.** Only `delete_stream` deletes them.

**Test.** `tests/bugs/open/stream_delete_takes_a_programs_noise_too.py`.
