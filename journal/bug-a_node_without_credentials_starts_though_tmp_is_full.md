# A full /tmp stops a node without credentials

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing operators' tools.

Every node exits, though its own disk has room.

**Cause, as read.** `SocketDirectory` has no other place.

**Test.** `tests/bugs/open/a_node_without_credentials_starts_though_tmp_is_full.py`.
