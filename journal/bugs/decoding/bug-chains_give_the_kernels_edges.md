# Chains had been compared with the kernel only in the simulator since their fix

**Found by:** a model that wrote none of the code, reading the history.

**How it showed, and why:** About one dense window in 16,000 once had [other edges on a chain](../../decisions/grid-strides.md) than on one unit. They still cancel the syndrome, so no
node notices. After the fix in 70763a2, nobody repeated the long comparison on real unit processes.

**Check:** At d18b7e9:

```sh
seamgrid bench distance --distances 25 --p_bulk 0.005 --grid 1x1x8 --protocol chain --windows 100000 --seed 2 --json
```

All 100,000 windows had the same edges on the chain as on one unit, compared by a checksum of each round's edges. The chain left none to one unit. Each had a core of 160 rounds, with 118 defects a round,
under `correlated`. It took a minute.

The edges were also the same in 20,000 windows with `--distances 33 --windows 20000 --seed 3`, at 210 rounds and 203 defects a round. That took two minutes under `taskset` with 8 cores, where units sleep instead of polling.
We had stopped a first try after 12 minutes, on 32 cores with a load of 60 to 130. Polling units on a busy machine would explain that, but we didn't show it.

**Limits:** The chain had only 8 slices. We didn't run this command on the program from before the fix, so we don't know how often the old fault would have shown on so few.

**Fix:** None was needed.

**Test:** `GridTest.ManyDenseCutsGiveTheKernelsEdges` has 40 slices, in the simulator.
