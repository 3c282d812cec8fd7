# `collect` raised after its sweep, and dropped the counts

**Found by:** a model that wrote none of the code, testing sweeps.

**How it showed:** With a library's decoder that held a function of the user's script, or with a task beside its like that named a rule, the whole
sweep ran and then the call raised.

**Cause:** Only the decoder's own class was checked for being loadable in a worker. Rows were matched with tasks by file. And any failure of another
decoder was raised, though the counts were nowhere else.

**Fix:** A decoder that can't be pickled, that names anything of the script, or that a worker can't load runs in the caller's process. Rows go by
their ids. A decoder that fails after the sweep gets a warning and an empty result for that task, and the others keep theirs.

**Tried or weighed, and dropped:** Falling back to the caller's process after any failure of a worker. A decoder that crashes would then take the
counts with it.

**Test:** `tests/sweep/test_collect_identity.py`: `test_a_decoder_may_hold_what_no_worker_can_load`,
`test_a_decoder_that_fails_late_costs_no_other_its_counts` and `test_a_task_that_names_its_rule_is_compared_with_nothing`.

**Cost:** Such a decoder has one core. One that crashes its worker costs that task the counts of all of sinter's and the custom decoders.
