# An outcome that came out of order hid a later one

**Found by:** a model that wrote none of the code, following other testers' leads.

**How it showed, and why:** Python kept the last outcome that it had read of each observable. Where an earlier block's became final after a later one's, `outcome` gave `None` for good.

**Fix:** The interpreter keeps the outcome of the latest block, whatever the order. See [the design](../../decisions/device-state.md).

**Test:** `test_an_earlier_blocks_outcome_hides_no_later_one` in `tests/devices/test_device_reopening.py`, seen failing without the fix.

**Cost:** None.
