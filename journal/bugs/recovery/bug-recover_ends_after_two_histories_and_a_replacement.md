# `recover` waited for good for a machine that only another history had

**Found by:** `scripts/faults restores --change_machines`, in seed 91113: one of 60 fresh schedules on b9e7b43.

**How it showed, and why:** After 120 s, two of three nodes still had one stream with too few whole copies. That stream came from a
history that had parted before `machine replace 0`. `recover` kept it as it was, with node 0 among its replicas, though node 0 was
no member. A stream in doubt waits until all its replicas answer. [An earlier fix](bug-recover_ends_after_a_restore_from_before_a_replace.md) checked
only the later placements of streams that both histories had. That two streams shared an id, which was the first guess, had no part in it.

**Fix:** `recover` looks at the latest placement of every stream. Members take the places of machines that are none, and the stream is named
among those that may have lost rounds. If the cluster file still names such a machine, the stream waits for it, and the next `recover` looks again.
A later placement on a machine that this very recovery admits is taken at once.

**Test:** `Rebuild.GivesMembersTheStreamsThatAnotherHistoryHadOnAMachineThatIsGone`, `Rebuild.TakesAPlacementOnAMachineThatHasArrived`, and
`tests/disks/test_recover_machines.py`, which times out without the fix.

**Cost:** None on a round's path.
