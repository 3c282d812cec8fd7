# Two machines that had yet to start counted as a failure

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Three nodes grew to five, by two commands that waited for their machines, and one node died. No job ended, and after a restart the other two didn't resume. Majorities excuse only one member that has never come.

**Fix:** `machine add` and `replace` register a machine only while no other is awaited. They wait for that, and say so.
If they replace the awaited one, it goes first. At first it stayed until its successor had come, which another tester showed to be the same bug.

**Not chosen:** Excusing them all. Only the disks say that a machine never came, so two old disks of five could then resume by themselves.

**Test:** `test_two_additions_that_wait_leave_room_for_a_failure`. The finder's script expects both machines in the file at once, and so no longer applies.

**Cost:** New machines are started one after another. An addition that was interrupted holds up the next, until its machine is started or removed.
