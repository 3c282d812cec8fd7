# Splitting misses a harmful burst beside a shorter code

**Found by** a model that wrote none of the code, testing the fixes to splitting. c689fd7a has it too.

**How it shows.** Repetition codes of distance 17 and 9 share a circuit. One burst covers eight links of the first, and 104,040 harmless ones a link of each. The interval ends at 2.9e-13, and the truth is over 8.5e-11.

**Cause, from reading.** Bursts are ranked by what they leave of the cheapest chain of any observable. The harmless ones leave eight links, and the harmful one nine.

**Open.** No fix was tried. One is left to try: rank by observable, and by what is left less the burst's own weight on that chain. The script is in `tests/bugs/open`.

The ranking also costs time. In one run on a 16×16×16 torus with 4,096 bursts, an estimate took 47 s of CPU time, for 23 without it.
