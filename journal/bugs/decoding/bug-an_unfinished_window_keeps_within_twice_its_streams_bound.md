# An unfinished window passed twice its stream's bound

**Found by:** a model that wrote none of the code, checking a record of clients against the promises.

**How it showed:** Under `stream_unread_mib = 1`, one window held 9.2 MiB, with no refusal and no error.

**Cause:** [An earlier fix](bug-an_admitted_stream_can_finish_its_window.md) freed such a stream from its own bound altogether.

**Fix:** It is refused at twice that bound, as hopeless, so its producer throws as the manual says. The earlier case needs 1.2 times.

**A conflict:** An older test needed a whole shot of 3.4 MiB to pass a bound of 1 MiB, which the manual forbids. The first fix kept that test, by letting any window take 4 MiB, and so weakened the promise.
Now the promise holds for every bound, and that test's shot passes one of 2 MiB. Under 1 MiB, `test_a_whole_shot_ends_at_twice_its_streams_bound` needs it to be refused. As with any bound, the batch that crosses it is taken whole.

**Test:** `AdmissionTest.AnUnfinishedWindowEndsAtTwiceItsStreamsBound`.

**Cost:** A window between twice its stream's bound and twice its user's now needs a higher `stream_unread_mib`.
