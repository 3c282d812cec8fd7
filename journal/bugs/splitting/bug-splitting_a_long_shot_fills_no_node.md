# One point of splitting filled the generators' memory

**Fixed.** A model that wrote none of the code found it, testing limits.

`submit` took a point with d=25 and a million rounds. Each generator passed 3 GB within 4 s, and they serve all users.

**Cause.** Only a shot's defects were bounded, at the real noise. Splitting unrolls the shot's whole graph, and took 2³¹ detectors.

**Fix.** A shot of over a million detectors is refused by `--check`, `sweep` and `submit`. A generator refuses it too, so a stored job fails. A population also kept every failing try, however few it needed. It now keeps the first, and counts the others.

**Cost.** Such a point must have fewer rounds. Four modules of distance 51 over 51 rounds have about half a million detectors. A sweep of d=25 over 770 rounds, which is near the limit, took 1.6 GB in its first 200 s of scouting. Each point of a job has its own.

**Test.** `test_a_shot_whose_graph_would_fill_the_memory_is_refused` fails with c689fd7a.
The script that showed one user's splitting starving another's had 1.25 million detectors, and is now refused. Its copy in `tests/bugs/replaced` has 770 rounds for 1,000.
