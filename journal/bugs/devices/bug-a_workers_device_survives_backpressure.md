# A worker's device hung on a full stream

**Found by:** a model that wrote none of the code, testing devices.

**How it showed, and why:** A worker's append and `confirm` both waited until all rounds were saved. On a full stream that needs room, which only the device's own reader can make.

**Fix:** With `when_full="raise"` it is refused before it takes anything, [as a producer is](../limits/bug-a_workers_refused_call_is_saved_once.md). `confirm` waits for the cursor alone.

**Test:** The two tests of devices in `tests/client/test_refused_workers.py`, seen failing without the fix.

**Cost:** As for a producer.
