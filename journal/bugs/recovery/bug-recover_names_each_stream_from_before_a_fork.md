# `recover` didn't name a stream that had lost rounds

**Found by:** a model that wrote none of the code, testing restores. It showed once in six runs, and wasn't reproduced.

**How it showed:** Four nodes of five were restored, and the fifth came late. A stream that lay only on restored ones wasn't listed.

**Cause, as read:** It was listed only while most of its replicas said that their data was old. They say so only between hearing of it and rejoining etcd.

**Fix:** If the copies of the catalog have forked, every stream from before the fork is listed.

**Test:** `Recovery.NamesAStreamFromBeforeAForkThoughItsDisksSeemIntact`.

**Cost:** After a fork, the list may also have streams whose own replicas were all intact.
