# A check that died late in the shot multiplied the errors

**Found by:** the author of [the fix for unreset ancillas](bug-an_unreset_dead_check_costs_no_distance.md), following an outlier in a tester's random circuits. 0.3.0 has it too.

**How it showed, and why:** With 300 sound rounds and then 200 with a dead check, a repetition code made 686 errors for PyMatching's 50. The search for dead checks walked an endless shot, which never gets to the tail.

**Fix:** It walks a shot with enough periods, and its tail. That gives 40.

**Wrong guess:** That the outlier's dead stretches were too short to count. Counting those of 3 edges changed nothing in it.

**Test:** The script.

**Cost:** These models get version 6, with [its costs](bug-a_long_dead_check_costs_no_distance.md). Stored streams keep their edges.
