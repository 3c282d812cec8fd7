# A node deleted the model that `recover` needed

**Found by:** a model that wrote none of the code, testing the log.

**How it showed, and why:** Models were kept only for streams in the catalog. A stream that only the journal had lost its model
after half a minute.

**Fix:** The journal's streams keep their models too. If one names no model, as the first release's don't, none is removed.

**Test:** `test_a_stream_that_awaits_recovery_keeps_its_model`.

**Cost:** None known.
