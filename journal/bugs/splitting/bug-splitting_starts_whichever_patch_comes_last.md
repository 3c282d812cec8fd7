# A patch that couldn't matter got a point of splitting refused

**Fixed.** [Giving patches their own ladders](../../decisions/splitting-parts.md) caused it, and no release had it. A model that wrote none of the code found it, testing that change.

Two codes had a rate of 1e-8. If the quiet one had rare links and the last observable, the point was refused for over 200 combinations. Beside a code of distance 201, it was "too low even to split".

**Cause.** Parts were scouted one after another, so the first sought 0.01% of its own failures, however few those were. And any one ladder could refuse the point.

**Fix.** The next stratum is always that of the part which leaves out most, so the parts' order decides nothing. A stratum with under 1e-20 of the failures is only counted cold.

**Wrong guess.** That scouting large parts first would do. Their size says nothing of their failures.

**Cost.** None known. Both cases take about 6 s.

**Test.** `test_a_patch_that_cant_matter_gets_no_point_refused`.
