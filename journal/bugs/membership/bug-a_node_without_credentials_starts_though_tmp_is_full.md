# A full /tmp stopped a node without credentials

**Found by:** a model that wrote none of the code, testing operators' tools.

**How it showed, and why:** Every node exited, though its own disk had room. It couldn't make the directory for etcd's sockets.

**Fix:** That directory is in `/dev/shm`. A directory and a socket take no block there, so even a full one serves.

**Not chosen:** The node's own directory, since tools that copy one fail at a socket. Abstract sockets, since any user can connect to those.

**Test:** `tests/bugs/fixed/a_node_without_credentials_starts_though_tmp_is_full.py`.

**Cost:** Such a node needs `/dev/shm`, and three free inodes there.
