# `recover` freed a stream, and then said that it still waited

**Found by:** a model that wrote none of the code, testing the fixes to the log and the catalog.

**How it showed, and why:** A copied directory's streams wait for an absent replica, or for `recover`. That gave its order and failed in the same step, since until then no order could free a stream with an absent replica.

**Fix:** It fails only once the same streams have stayed in doubt for 15 s, or half of its timeout.

**Test:** `test_recover_succeeds_once_it_has_freed_a_moved_directorys_stream`.

**Cost:** Where streams do need the absent node, it says so that much later.
