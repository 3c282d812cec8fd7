# Data noise before a perfect last round cost a family its fit

**Found by** a model that wrote none of the code, testing clients and results. [Measuring files' lengths](bug-files_whose_rounds_follow_the_distance_get_their_fit.md) caused it.

**Cause.** With d noisy rounds, then data noise and a perfect round, both measures gave d + 1.

**Fix.** If the steps in time count that round, the repeats count only the measurements that can be wrong. Either may follow the distance.

**Wrong guess.** That a perfect round should never count. Then d rounds of which the last is perfect would lose their fit.

**Test.** Its script. No cost is known.

**What remains.** Without coordinates, or where only other instructions make measurements wrong, such files pass for d + 1 rounds, and must state theirs.
