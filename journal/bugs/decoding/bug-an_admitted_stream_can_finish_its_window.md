# A stream stuck in its first window

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** Each batch counts 160 bytes, which the check at opening leaves out. The stream's own bound then
refused rounds although no window was complete, so no reading could make room.

**Fix:** A stream that holds only what its unfinished window needs isn't held to its own bound. Twice its user's and its node's
bounds still apply. Reserving 160 bytes for each round instead would have refused long shots that work today.

**Test:** `Room.AWindowOfSingleRoundsMayPassItsStreamsBound`.

**Cost:** One window can pass `stream_unread_mib`.
