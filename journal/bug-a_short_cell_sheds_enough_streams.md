# A cell that was short of machines shed a stream too few

**Found by:** a model that wrote none of the code, running `TwoCells` and `FiveRacks` on other seeds. They failed on 14 of 34 runs, with seeds 0 to 8 and 501 to 508.

**Cause:** A generator has one stand-in in each other cell. That refused a stream if it would itself be as full as the asker, though its mates had room: with 5, 4 and 3 streams,
no single move gains. It also refused for good if noise made it seem a few percent slow.

**Fix:** A stand-in may get as full as the asker, if its cell as a whole stays 6% emptier, from 10%. It overlooks up to 15% of seeming slowness. Machines even out their work to 1 + slack, from 1 / (1 - slack).

**What is left:** One of the 34 still fails, `FiveRacks` on seed 5. Its streams are shed in time, but their stand-in gets no copy within the test's 6 s. That wasn't traced. With 7% between cells, two failed.
`FiveCells` holds its first bound again on seeds 0 to 2, and not on 3. Its other limits fail on some of seeds 1 to 3. It keeps its further 30 s to settle, since a machine that was slow asks for its share by degrees.
`TwoCells` takes 3 to 6 hand-overs, by how the dead machines' streams happen to be inherited.

**Tests:** Those two, now also on seeds 501 and 502, which failed.

**Cost:** More replicas move: 23 for a lost rack of 25 machines in `FiveCells`, from 9.
