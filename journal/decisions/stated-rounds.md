# The rounds that a user states for a file

**Problem.** For the built-in circuit `rounds_per_shot` sets the length. For a file it was only a label, by which rates per round are divided.
1,000 on a file of 10 rounds made them 100 times too low, and the tutorial's `"3d"` on files of d rounds 3 times, without a word.

| Option | Verdict |
|---|---|
| Run the stated length from the folded model | A file of under 7 rounds or with drifting noise doesn't fold. A honeycomb's round is three of the model's, so its right label would shorten it silently. |
| Demand the model's own count | Refuses that honeycomb, and files without coordinates, whose layers are a guess: 11 rounds with heralds have come out as 891. |
| **Bounds from the coordinates** | Chosen. |

Let L be the steps of [the coordinate that is time](../bugs/log/bug-stated_rounds_go_by_the_coordinates.md), or else the model's rounds, and s the mean number of them from a detector to the next at the same place. A user's round has at least one
layer, and usually measures each check once. So the count lies between L/s and L, give or take the preparation or the readout.

| Stated | With coordinates in space and time | Without |
|---|---|---|
| From L/s − 1 to L + 1 | Taken | Taken, with s = 1 |
| Over L + 1 + s, or 2 or more and under L/2s − 1 | Refused | Warned of |
| Otherwise | Warned of | Warned of |

The warnings' margin is for stability experiments, whose first and last measurements make no detector, and for Floquet rounds that measure a face
twice. A stated 1 is never refused, since rows of a single round's detectors look just like time. An error of one round passes unnoticed. A circuit without coordinates [is now bounded by its measurements](../bugs/limits/bug-wrong_stated_rounds_are_refused.md).

Lattice surgery with one and three merges, stability experiments and Stim's generated memories were all taken at their true lengths.
At three times those they were refused, except that files of one round got the warning.
