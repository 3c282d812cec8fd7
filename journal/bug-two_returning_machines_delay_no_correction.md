# A correction takes 53 ms while two machines return

**Found by:** `GreyJob.SoDoesTheLossOfTwoMachinesPower`, which allows 50.

**How it showed:** At one instant, 106 ms after the two restarted, on all three generators.

**Cause:** Probably each commit still needed all three survivors' disks. A simulated sync sometimes takes up to 30 ms, and an answer [now waits for two](bug-a_flipped_bit_in_the_last_write_loses_no_round.md).
Seeds 0 to 3 give 53, 47, 45 and 45 ms, and without the second sync 43, 43, 42 and 40. We first suspected the hand-overs, which come 9 s later.

**Fix:** None. The second sync keeps acknowledged rounds, so it stays, and this is its cost.

**Tests:** That test keeps its limit and seed, and is expected to fail. `TheReturnOfTwoMachinesCostsAtMostASlowSync` keeps its other checks in force, and allows 80 ms. Only its author has judged that change.
