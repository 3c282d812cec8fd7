# What is counted of a compared rule

**Problem.** A comparison kept four numbers: shots, and the errors of both and of each alone. So the second rule's row had no errors by observable, which made its rate per round 28% too high with two, and no discards once a directory was extended.

| Option | Verdict |
|---|---|
| Scale the first rule's counts | An estimate that looks like a count. |
| Lengthen the four numbers | Jobs send them as an array of fixed length. |
| **A map of further counts, appended to the tally** | Chosen. Older nodes and programs drop it. |

Since they drop it, and stored rows lack it, a sum may cover only some shots. So the map counts its own, as `itemized`, and is whole only if that equals the comparison's shots.
Points with one observable and no postselection need none of it, and their rows are unchanged.

The sweep's table also gained a column of discards, without which its rate per shot didn't follow from its counts.

`test_compared_rules.py` compares a rule with itself, and another with its exact rate. It costs a copy of each failed shot's mistakes, and nothing for other shots.
