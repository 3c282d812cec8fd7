# `recover` waited out its whole timeout for an absent node

**Found by:** a model that wrote none of the code, testing upgrades and restores.

**How it showed, and why:** One disk of three was intact, one empty, and one away. `recover` took 240 s to end, though it has a message for that case.
It looked only at streams in doubt, and these aren't: the absent disk may yet settle them.

**Fix:** It also counts the streams that await an absent node's answer, and ends once they have stood still for 15 s.

**Test:** `test_recover_keeps_the_streams_to_which_two_histories_gave_one_id[True]`, which failed on this message. It costs nothing.
