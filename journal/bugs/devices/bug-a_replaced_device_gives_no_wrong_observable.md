# A replaced device gave wrong observables

**Found by:** a model that wrote none of the code, checking a record of clients under faults.

**How it showed, and why:** A fenced consumer keeps its subscription for up to a second, and for good if only the producer was replaced. The device paired each correction with its own readings by round number.
So it completed its successor's shots with every observable 0, or marked as final the parities of measurements that were never saved.

**Fix:** A correction is held until the device's own producer has had the rest of its last window acknowledged, or the end of its shot. If the device never sent those, `read` throws the fence's error. See [the design](../../decisions/device-state.md).

**Test:** `test_a_replaced_device_interprets_nothing_of_its_successors` in `tests/devices/test_device_reopening.py`, seen failing without the fix.

**Cost:** A lock for each read, and a reader that waits is also woken by each acknowledgement. Not measured.

**A wrong guess:** that comparing round numbers would do. A successor's seal adds no round, and nor does its `close`.
