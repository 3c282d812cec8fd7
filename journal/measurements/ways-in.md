# The other ways in

`bench/ways_in.py` times each beside PyMatching, on Stim's surface code at 0.1% and one busy Xeon core. Ours has the correlated rule, and PyMatching none. Cells are our CPU time over its, in one run of three turns.

| | d=3 | d=7 | d=15 | d=25 |
|---|---|---|---|---|
| `predict`: 10 shots; many | 0.02; 0.12 | 0.02; 0.05 | 0.05; 0.04 | 0.09; 0.08 |
| A new decoder and 10 shots | 1.22 | 1.14 | 0.98 | 0.50 |
| `decode`, shot by shot | 0.64 | 0.68 | 0.21 | 0.10 |
| sinter's decoder, with compiling | 0.76 | 0.24 | 0.38 | 0.37 |
| `decode_batch`: before; now | 1.61; 0.93 | 0.22; 0.20 | 0.10; 0.12 | 0.08; 0.07 |
| With `return_weights`: before; now | **12.8**; 4.9 | 3.0; 1.7 | 1.9; 0.47 | 1.35; 0.21 |

PyMatching's command spends about 0.8 s starting Python, which flatters the first row.

- **Weights were the worst gap.** Each shot was decoded twice, and its edges summed in Python. `EdgeSums` now does that in the one pass. Small shots still lose, since a shot whose edges are wanted is decoded alone.
  The first such call also reads the graph in Python, which the least of three turns leaves out.
- Rows of under 64 bits were packed bit by bit, and are now packed by eights.
- Not mended: a decoder from a check matrix of 2,048 columns takes 2.3 to 2.8 times as long to make. It then decodes in 0.16 of the time.
- A job counted 0.98 and 0.90 of a sweep's shots a second at d=3 and 15, in one run of `bench/unlogged_speed.py --seconds 5` on four cores. An earlier quarter to a half was measured beside other work, to which a job yields.
