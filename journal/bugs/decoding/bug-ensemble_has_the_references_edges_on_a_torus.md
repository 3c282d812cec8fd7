# `ensemble` and its reference disagreed on a torus

**Found by:** a model that wrote none of the code, testing the decoder's answers.

**How it showed:** On a toric code whose heralds come last, 29 of 2,000 shots had another logical class than `--reference` gave.

**Cause:** Where a cycle flips the observable, all spans are 0. The page didn't say what gap a round without spans has then. The kernel gave it 0, so the slab was one region. Both references gave it none, so regions ended there.

**Fix:** The page and both references follow the kernel. That keeps the edges of stored streams, and it is the choice that lets the trials see the heralds.

**Test:** `test_a_torus_whose_heralds_come_last` compares all three.

**Cost:** None. Only `--reference` changes.
