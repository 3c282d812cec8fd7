# Model files were never scrubbed

**Found by:** a model that wrote none of the code, testing the leads that others had left.

**How it showed, and why:** A file that existed counted as held. Damage on two nodes went unseen until the third lost its disk.

**Fix:** Each cleaning checks the next 8 MiB of models against their ids. A file that fails any reading counts as missing, and is
saved again from memory or fetched.

**Test:** `test_a_damaged_model_is_mended`.

**Cost:** A node reads and hashes up to 8 MiB at each cleaning, off its loop.
