# Root's `up` gave a wiped node another owner

**Found by:** a model that wrote none of the code, testing operators' tools.

**How it showed, and why:** That node became user 65533, whom the others turn away. It had no directory to tell it its owner.

**Fix:** Root's `up` first makes a missing directory for the owner of the other nodes' directories, or else of the node's log.

**Test:** `tests/bugs/fixed/root_restarts_a_users_wiped_node.py`. It costs nothing.
