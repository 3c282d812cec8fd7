# A cell that was short of machines shed a stream too few

**Found by:** a model that wrote none of the code, running `TwoCells` and `FiveRacks` on other seeds. They failed on 14 of 34 runs, with seeds 0 to 8 and 501 to 508.

**Cause:** A generator has one stand-in in each other cell. That refused a stream if it would itself be as full as the asker, though its mates had room: with 5, 4 and 3 streams,
no single move gains. It also refused for good if noise made it seem a few percent slow.

**Fix:** A stand-in may get as full as the asker, if its cell as a whole stays 6% emptier, from 10%. It overlooks up to 15% of seeming slowness. Machines even out their work to 1 + slack, from 1 / (1 - slack).

That left three more causes:

| Failure | Cause | Fix |
|---|---|---|
| `FiveRacks`, seed 5 | A stand-in's node had followed the catalog through a machine that died. It promised room, and heard of its replicas only 4 s later. The asker's mates took that work for gone. | It promises nothing while its node doesn't follow the catalog. |
| `TwoCells` took up to 6 hand-overs, where 3 do | Streams whose heir had died too went to any machine, by a hash. | Each claim names a second heir. |
| `FiveCells` needed 30 s more to settle | A machine that had been slow took 42 s to ask for its whole share. | After its first fault, and while it is calm, it takes 7 s. |

**Tests:** All three have their first limits again, and the first two run on seeds that failed. `TwoCells` takes three hand-overs on all of seeds 0 to 8 and 501 to 508.

**What is left:** `FiveRacks` now fails on 505 alone, by one stream. That wasn't traced. On seeds 1 to 3, two tests of `FiveCells` pass their limits by up to 2% of the work, four replicas or four hand-overs.
`tests/bugs/open/cells_even_out_their_work_on_any_seed.py` runs those.

**Cost:** More replicas move: 23 for a lost rack of 25 machines in `FiveCells`, from 9. Naming heirs takes a second pass. A machine that only seems well is tried at its full share sooner, once.

**Tried for `FiveCells`, and undone:** other values of `kSlackOfCells`, on seeds 0 to 3. With none, 165 to 233 replicas move, where the test allows 30. Half or twice today's leaves the returning rack's 1.18 to 1.20 as they are, and fails seed 0 too.

**Traced later.** The fullest machine is one that has returned. It holds only the four or so large streams that were shed to it, so it has nothing small to hand back. On seeds 0 to 19, those two tests fail on eight.
`FiveRacks` passed on 505 by then. These were tried too, and undone:

| Change | Result |
|---|---|
| Ask a returned mate even when not busy, or shed smaller streams | No gain on seeds 0 to 3. |
| Let the mate get as full as the asker | Mends that test on seeds 1 and 2, breaks it on 0, and gives 1.26 on 3. |
| Stop the mate at the asker's even share, or 6 or 10% above | No change on 20 seeds. |
