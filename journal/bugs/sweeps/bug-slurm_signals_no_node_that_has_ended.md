# The recipe for Slurm, and its test, signalled process ids that had been given up

**Found by:** A failure of `test_every_copy_is_harmed_in_turn` in CI, and reading.

**How it showed, and why:** That test's sweep reported that it had been interrupted after 2 s, though the test sends its signal
only at the end. The stand-in for `scancel` in `tests/job/test_slurm.py` sent SIGTERM to every task's process id, also to that of a
task which the test had killed 70 s earlier. With 32,768 ids and the sanitizers starting threads beside it, ids come round within
that time, and a signal to any thread's id reaches its process. It is the only sender of a stale id with such a delay that reading
found; the failure itself wasn't repeated. `examples/slurm.sh` made the same mistake for a node that had ended by itself. The
first guess, a stall in replication, was wrong: every round that was due had been saved.

**Fix:** The recipe signals its node by the shell's job, which knows when it has ended. The stand-in signals only members of the
allocation's process group, whose leader lives until the test ends.

**Test:** `test_slurm_signals_no_node_that_has_ended`, seen failing without the recipe's fix.

**Cost:** None.
