# One bad block kept a node from starting

**Found by:** a model that wrote none of the code, testing faults under a recorded load.

**How it showed, and why:** Any read error that lasted 5 s ended the start, so that no error could pass for the journal's end.

**Fix:** A node with peers reads around up to 64 bad blocks, and replay treats them as damage. One in or after the last frame may
hide a synced frame, so the streams count as lost here and are copied from the peers. The numbers of such frames are skipped, in
case the block can be read later. The segment keeps a second name in `aside-*`, which also stops its reuse. A node with no peers,
or with more bad blocks, exits as before.

**Test:** `test_a_node_with_a_bad_block_starts_and_becomes_whole`.

**Cost:** Such a start takes 5 s longer, and the kept segment takes room until it is deleted.
