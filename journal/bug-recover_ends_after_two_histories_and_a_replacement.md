# `recover` timed out after two histories and a replacement: not fixed

**Found by:** `scripts/faults restores --change_machines`, in seed 91113: one of 60 fresh schedules on b9e7b43.

**How it showed, and why:** After 120 s, two of three nodes still had one stream with too few whole copies. Two streams had shared
an id, and a machine had been replaced. The cause wasn't traced.

**Fix:** None yet.

**Test:** `tests/bugs/open/recover_ends_after_two_histories_and_a_replacement.py`. It may be a race.

**Cost:** None.
