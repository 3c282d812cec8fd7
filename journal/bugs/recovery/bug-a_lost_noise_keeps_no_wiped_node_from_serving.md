# A wiped node waited for a model that no node had

**Found by:** a model that wrote none of the code, testing the fixes to the log.

It stayed `catching_up` and named no problem, and no other node was `safe_to_stop`. [Keeping a program's noise on its replicas](../devices/bug-a_program_needs_only_its_own_replicas.md) caused it, and that entry has the fix and the cost.
`test_noise_that_every_node_has_lost_keeps_none_from_serving` shows it.
