# A stored shot's last windows were never cut

**Found by:** a model that wrote none of the code, testing the core.

**How it showed:** On one node, a consumer got 15,120 of a closed stream's 15,881 rounds, and then nothing. On three it moved to
another replica.

**Cause:** A new decoder cuts only two windows until it has a result, which tells what they cost. It went on cutting when a window
ended and the count of results was one. Each leg is a result too, so the count had passed one by then. Any later batch hid this.

**Fix:** It cuts after every window. The pacer now asserts that it is never given a complete window as one that is still coming,
which that state also allowed.

**Test:** `LegsOfLongShots.LeaveNoWindowUncut`.

**Cost:** One more call for each window, which mostly finds nothing to cut.
