# A node that root started exited if its directory was a link

**Found by:** a model that wrote none of the code, testing jobs and the operator's commands.

**How it showed, and why:** It ended with "cannot create directory: Permission denied". Before it left root, it gave its user the link, and
not the directory behind it.

**Fix:** It follows the link that `--dir` names. Links inside the directory are still not followed, since the node's user could have made them.

**Test:** `test_a_node_starts_in_a_linked_directory`.

**Cost:** None.
