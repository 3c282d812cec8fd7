# Cleaning `/tmp` kept nodes from etcd

**Found by:** a model that wrote none of the code, testing upgrades and long lives.

**How it showed, and why:** Without credentials etcd listens on sockets in `/tmp`. Once those were removed, no new connection
reached it.

**Fix:** The guard holds a descriptor of each socket and connects through that, which needs no name. Each start of etcd gets a new
directory.

**Test:** `test_a_node_rejoins_after_the_sockets_were_cleaned_away`.

**Cost:** None known.
