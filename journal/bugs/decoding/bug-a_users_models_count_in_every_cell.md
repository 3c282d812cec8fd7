# With `replicas`, `--model_mib` was judged by one node

**Found by:** the authors, while mending [a drained machine's judgement](../limits/bug-a_drained_machine_lifts_no_limit.md).

**How it showed, and why:** The node that was asked counted only its own streams' models. So a user could keep about the limit in every cell, and more in some.

**Fix:** It adds up the models of all the user's records, and a sweep's check compares the same sum with the limit.

**What failed:** The first half alone. A tester showed that a sweep passed `--check`, which took one node's share, and was then refused as it ran.

**Tests:** The script, and `test_check_and_the_nodes_agree_on_models_in_several_cells`.

**Cost:** With `replicas`, an opening takes a pass over its user's records. A sweep that ran only because it passed the limit unnoticed is now refused before it starts, until the limit is raised.
