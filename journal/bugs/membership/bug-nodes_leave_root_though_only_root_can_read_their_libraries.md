# A node stayed root

**Found by:** running the tests against the wheel. It was left so by choice, with a warning.

**How it showed, and why:** With the wheel under `/root`, the user that a node switches to couldn't load its libraries, so no unit could
start. The node then stayed root, and parsed clients' models and rounds as root. It did the same if that user couldn't run the program, or be
given the directory.

**Fix:** The node copies the hidden libraries into memory before it switches, and its children preload those. In the other two cases it
refuses to start, and says what to change. `SEAMGRID_STAY_ROOT=1` overrides that. At first a node also refused in a user namespace that has no other user,
which failed the check `serving_means_it_has_the_rounds`. It now runs there: `test_a_node_runs_where_root_is_the_only_user`.

**Tests:** `test_nodes_leave_root_though_only_root_can_read_their_libraries` and `test_a_node_that_cannot_leave_root_runs_only_if_told_to`.
They replace a test that required the node to stay root.

**Cost:** The hidden libraries' size in memory, once for each node.
