# A removed machine acknowledged rounds

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A node asked only whether its id was a member. Once a new machine had that id, the old one answered
clients that still had the old file, and made a majority with one real node.

**Fix:** A machine is its id and its address. While the catalog gives its id another address, or a current catalog lacks it, a
node holds no stream, hangs up on clients and sends nothing to peers.

**Test:** `test_a_removed_machine_acknowledges_nothing_once_its_id_is_used_again`.

**Cost:** None known.

**Left open:** A node's `Hello` still names only its id. The old machine stands back by its own copy of the catalog.
