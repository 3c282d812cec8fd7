# A worker was told for ever to retry a shot that can't fit

**Found by:** a model that was fixing [a device's huge call](../devices/bug-a_devices_huge_call_can_be_repeated.md), listing what else a grant of room decides.

**How it showed, and why:** Once an unfinished window took twice its stream's bound, a worker's producer with `when_full="raise"` got `BacklogFull` from every call, though no reading could help.
[Our grants](../clients/bug-a_workers_large_call_can_be_repeated.md) caused it: a node left out of its answer that the refusal was for good.

**Fix:** The answer says so, and the call raises the usual "the shot can't be finished", having taken nothing. The next seal drops any rounds that a device still holds back.

**Test:** `test_a_worker_hears_that_its_shot_cannot_fit_and_seals_it`.

**Cost:** None known.
