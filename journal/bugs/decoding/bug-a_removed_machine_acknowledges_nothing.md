# A removed machine acknowledged rounds

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A node asked only whether its id was a member. Once a new machine had that id, the old one answered
clients that still had the old file, and made a majority with one real node.

**Fix:** A machine is its id and its address. While the catalog gives its id another address, or a current catalog lacks it, a
node holds no stream, hangs up on clients and sends nothing to peers.

**Test:** `test_a_removed_machine_acknowledges_nothing_once_its_id_is_used_again`.

**Cost:** None known.

**Second step:** A node's `Hello` to a peer now carries its address, and a peer whose catalog has another treats it as no member.
That is an appended field, and has no test of its own. A client also kept dialling the old machine after it had hung up, and so
never reached the new one. It now goes by the latest list from a node that is still connected.
`test_a_former_machine_is_not_taken_for_the_one_with_its_id` covers the client.
