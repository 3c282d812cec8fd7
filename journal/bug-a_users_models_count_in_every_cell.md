# With `replicas`, `--model_mib` is judged by one node: not fixed

**Found by:** the authors, while mending [a drained machine's judgement](bug-a_drained_machine_lifts_no_limit.md).

**How it shows, and why:** The node that is asked counts only its own streams' models. So a user can keep about the limit in every cell, and more in some.

**What was tried:** Adding up the models of all the user's records. A tester showed that a sweep which had run, and still passed `--check`, was then refused: that check takes one node's share. It was undone.

**Test:** `tests/bugs/open/a_users_models_count_in_every_cell.py`.
