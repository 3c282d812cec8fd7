# One reused id of three kept a node from starting

**Found by:** a model that wrote none of the code, testing the fix to backups at their own addresses, which caused it.

**How it showed, and why:** Node 3 replaced node 1, and a new node 1 replaced node 2. Node 0 then never started from an earlier backup, or with its earlier cluster file.
The moved ids were weighed against those that both sides had, and one against one was half.

**Fix:** They are weighed against all of the file's nodes, as the manual says.

**Test:** `test_a_node_starts_with_an_old_file_that_has_one_of_three_ids_elsewhere`, seen failing without the fix. The finder's script passed in both its forms, and so did its controls.

**Cost:** A drill's file that gives the other nodes new ids passes for an old one, as one that omits them does.
