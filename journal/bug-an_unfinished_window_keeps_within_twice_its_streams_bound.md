# An unfinished window passed twice its stream's bound

**Found by:** a model that wrote none of the code, checking a record of clients against the promises.

**How it showed:** Under `stream_unread_mib = 1`, one window held 9.2 MiB, with no refusal and no error.

**Cause:** [An earlier fix](bug-an_admitted_stream_can_finish_its_window.md) freed such a stream from its own bound altogether.

**Fix:** It is refused at twice that bound, as hopeless, so its producer throws as the manual says. The earlier case needs 1.2 times.

**What failed:** Exactly twice the bound. An older test needs a whole shot of 3.4 MiB to pass a bound of 1 MiB. One batch of 4 MiB passes any bound, so a window may
always take that much. This matters only for bounds under 2 MiB.

**Test:** `AdmissionTest.AnUnfinishedWindowEndsAtTwiceItsStreamsBound`.

**Cost:** A window between twice its stream's bound and twice its user's now needs a higher `stream_unread_mib`.
