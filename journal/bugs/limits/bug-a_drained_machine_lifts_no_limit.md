# A drained machine lifted `--model_mib`

**Found by:** a model that wrote none of the code, testing the guards.

**How it showed, and why:** A node judges a user's room by the streams that it holds, and a drained one holds none.

**Fix:** A draining node sends openers of new streams elsewhere.

**Test:** `test_a_drained_machine_lifts_no_limit`.

**Cost:** None known.

With `replicas`, a node likewise holds only some of a user's models. That has [its own entry](../decoding/bug-a_users_models_count_in_every_cell.md).
