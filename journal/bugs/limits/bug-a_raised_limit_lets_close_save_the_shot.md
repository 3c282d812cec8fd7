# After a limit was raised, `close` dropped a shot without a word

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** A producer that had been told that its shot couldn't fit counted the shot as given up from then on.
With the limit raised as the error advises, `close()` and leaving `with` dropped up to 74% of its rounds, which weren't yet
acknowledged. The fix of [the endless wait](bug-a_whole_shot_waits_for_no_room.md) had caused this.

**Fix:** Only `seal` gives the shot up, and only while the nodes still call it hopeless. `close` raises, and leaving `with` waits
and reports as for any unsaved rounds.

**Test:** `test_a_raised_limit_saves_the_shot_that_did_not_fit`, seen failing without the fix.

**Cost:** None.
