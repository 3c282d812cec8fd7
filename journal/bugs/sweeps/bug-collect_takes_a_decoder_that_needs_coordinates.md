# `collect` shut out decoders that need coordinates

**Found by:** a model that wrote none of the code, testing with outside tools.

**How it showed:** Chromobius raised its own exception, about a model that the user never gave.

**Cause:** Each decoder was first tried on `error(0.1) D0 L0`.

**Fix:** It is tried on the smallest task's own model, with one shot that has no detection events. A failure there is a `seamgrid.Error` that names
the decoder and the task.

**Test:** `tests/sweep/test_collect_identity.py`: `test_a_decoder_is_tried_on_a_tasks_own_model`.

**Cost:** One more compilation of that model.
