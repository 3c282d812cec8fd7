# `append` spun on a model without detectors

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** It added whole shots that took no events, so the events never ran out.

**Fix:** It refuses events if a shot has no detectors.

**Test:** `tests/client/test_python_clients.py`: `test_events_for_a_model_without_detectors_are_refused`.

**Cost:** None known.
