# Idle streams lost their reservation

**Found by:** a model that wrote none of the code, testing the guards.

**How it showed, and why:** The reserve was computed from the model in memory, which an idle stream lets go after 10 s.

**Fix:** A stream remembers its window's size.

**Test:** `test_idle_streams_keep_their_room`.

**Cost:** None known.

A node that has just started takes the reserve from the stream's record.
