# The reference is no independent judge of the matcher's ties

**Found by:** a model that wrote none of the code, reading [the design](../../decisions/hubs.md). No wrong answer is known.

**Why it stays:** The rule defines the choice among lightest sets only by the matcher's code, so a second matcher would have to be a copy. A rule for ties would change stored streams' edges, and no choice is more right than another.

**What judges it instead:** Brute force and PyMatching check the weight, every correction is checked against its syndrome, and a hash pins the ties, with and without free edges: `Matcher.*` and `test_plain_corrections_weigh_what_pymatchings_do`.
