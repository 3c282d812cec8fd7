# A waiting `machine` command starved `user revoke`

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Each command overtakes those that were sent before it, so that a late one undoes nothing. A command
that waits for streams to move repeats its change five times a second, so a caller who needed a second between its read and its
change never got a turn.

**Fix:** Once its first change is confirmed, a command marks its repeats, which overtake nothing.

**Test:** `Plans.LetASlowCommandPassADrainThatOnlyCarriesOn`, seen failing without the fix.

**Cost:** Two requests have one more field. A waiting command no longer writes to etcd.
