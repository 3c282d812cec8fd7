# A device's call that got no room was taken anyway

**Found by:** the author of [the fix for producers](../clients/bug-a_workers_large_call_can_be_repeated.md).

**How it showed, and why:** In a worker with `when_full="raise"`, a call of 1,500,000 shots raised `TimeoutError` after it was taken, so repeating it stored it twice. A device learns a call's size only by converting it, and asked for room afterwards.

**Fix:** It first converts into a draft, takes that back, and asks for room. Only with a grant does it convert for good.
Keeping the first conversion would save the second. But other threads would then see a position that may be taken back, or wait on a lock while the asking thread needs the GIL to look for Ctrl-C.

**Test:** The script, `test_a_devices_refused_call_leaves_its_shot_as_it_was` and `test_asking_for_room_changes_no_outcome_of_a_program`.
The test that expected the `TimeoutError` now runs, otherwise unchanged, against a node of 0.3.0, which grants nothing.

**Cost:** Such a device converts each call twice. As for a producer, a call of 16 MiB more than the bound is refused even if a reader would have made room.
