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

## A warning was not enough

The table above is that of 0.4.0. Its refusals stand. But a warning scrolls away, and the rate is published: 3 passed for 30 with one, and 31 without.
A file can't disprove those, since [the same file and number are right for another user](../bugs/limits/bug-wrong_stated_rounds_are_refused.md).

Now a number is *confirmed* only if it equals something that the file counts: L, L over the rounded s, or how often the circuit measures its median check.
Any other goes into the results as `unchecked_rounds`, with `rounds` null, unless the entry has `trust_rounds = true`.

| Where to mark the point | Verdict |
|---|---|
| Beside `rounds`, under the same `strong_id` | Insisting would keep the point. But sinter and earlier releases would go on dividing, and one id would have two sets of metadata. |
| **In place of `rounds`** | Chosen. Every reader withholds by itself. Insisting makes another point, with the id that 0.4.0 gave it. |

The cost was measured on true counts of 161 circuits, most of them written in odd ways on purpose, and on their error models:

| True counts that pass in silence | 0.4.0 | Now |
|---|---|---|
| Circuits | 139 | 151: the measurements confirm 16 more, and 4 are withheld |
| Error models | 139 | 86: the other 53 aren't exactly what the file counts, just as 31 isn't 30 |

Those 57 all come from the odd styles. An error model of Stim's memories or of the built-in circuit has just its rounds.

Results of 0.4.0 have such a point under `rounds`. At first a rerun drew all its shots again, as another point, and showed both. Going on with the old point would go on dividing by a number that nobody has vouched for.
So the run is refused until the user insists or starts anew.

For an error model without coordinates the only count is the compiler's guess. For 69 of 152 memories that was not the true count, mostly where some kind of noise is missing. The warning named the guess, and a user who then stated it was confirmed. It no longer names it, and the guess confirms nothing, unless the layers share no error or there is only one.

## The clock

`rate` counted the model's rounds, even beside stated ones. With links in every fourth round, 49 rounds are 13 of the model's, and the clock ran 3.8 times too fast.

| Option | Verdict |
|---|---|
| Give the clock both lengths | Every stored job would change its pace in mid-run, unless plans got a new field, which older generators would ignore. |
| **Convert `rate` once, when the models are built** | Chosen. Plans, cursors and nodes count the model's rounds as ever, so no format changes. |

`UsersRounds` converts back whatever is shown, for each stream before any sum. It needs only what plans already have. So a job of 0.4.0 keeps its pace, and its report tells that pace truly, in the stated rounds.
A lead of 0.4.0 would write the report in the model's rounds, so a new job with such a clock needs upgraded nodes.

The model's rounds are spread evenly over a shot, though the first may hold fewer of the user's. That moves a round's due time by less than one of the model's rounds.
