# `machine replace` couldn't be run again in its last step

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The old machine was no member any more, which the command refused.

**Fix:** If the new machine is a working member at that address, it only waits for etcd.

**Test:** `test_replace_returns_with_all_voters_and_can_be_run_again`.

**Cost:** None known.
