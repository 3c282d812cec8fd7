# `position` was stale after a seal timed out

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** The seal stayed under way, but `position` named the shot that it was ending. Going on from there
stored every shot under the next one's number.

**Fix:** While a seal is under way, `position` and `next_detector` are those after it. That is known, since a seal first waits for
all rounds. After `ShotSealed` it doesn't wait, so they raise until the seal is acknowledged.

**Test:** `tests/client/test_python_clients.py`: `test_the_position_is_after_a_seal_that_timed_out`.

**Cost:** None known.
