# Sealed and endless shots, and crowded junctions, had no outside judge

**Found by:** a model that wrote none of the code, reading the journal.

**How it showed, and why:** The decoder that was written from the manual was compared only through `predict`, which has neither kind of shot. No test had
a junction with over 32 defects.

**What the comparison found:** No difference. Under each rule, Stim's shots that are sealed after each of 1 to 19 rounds, endless ones sealed after 1 to 25, and
endless ones that end after 8 to 22, get that decoder's edges from a cluster. So do two crowded junctions, whose edges were also weighed against PyMatching's
least matching of the same defects:

| Junction | Defects | Weight over the least |
|---|---|---|
| Distance 17 at 3% noise, with a buffer of 1 | 37 | 1.016 |
| A lattice of 30 by 30 whose edges in time are cheap | 374 | 1.145 |

**Fix:** Only the judge needed one. Its search for distances went through every tied path, and never ended on a plain lattice.

**Test:** `tests/decode/test_stream_rule.py`.

**Not measured:** The logical errors that such junctions add. They need a buffer far under the default, or a shot that has failed already.
