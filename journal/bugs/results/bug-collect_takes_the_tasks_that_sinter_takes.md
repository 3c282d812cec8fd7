# `collect` refused tasks that sinter takes

**Found by:** a model that wrote none of the code, testing with outside tools.

**How it showed:** A mask made by `~np.packbits(kept)`, a task with `max_shots=0`, or an all-zero mask of observables beside PyMatching got the whole
list refused.

**Cause:** The spare bits of a mask's last byte were taken for detectors, and a limit of 0 went into the workload, which takes none.

**Fix:** The spare bits are dropped, and an empty mask is none. A task that asks for no shots stays out of the workload and gets an empty result.

**Test:** `tests/sweep/test_collect_identity.py`: `test_a_task_may_ask_for_no_shots_and_set_a_masks_spare_bits`.

**Cost:** A masked task's circuit is parsed once more.
