# A program's seal that drops rounds can drop the end of an acknowledged block

**Open.** A model that wrote none of the code found it, testing seals at a user's limit. On 0.3.0 the script ends in an error before it gets so far.

**How it shows.** A program is told that its shot can't be finished, and seals it without having the limit raised. Of 739 acknowledged blocks with 14,781 rounds, 14,777 rounds and 738 outcomes come. With the limit raised first, all do.

**Cause,** partly by reading: a block counts as acknowledged once its measurements are saved, though the converter still holds its last rounds. The seal ends the shot at the log's last round, and forgets the held ones.

**Why it stays.** It was found after the last fix, and nothing was tried. The seal could rebuild those rounds from the saved note, but they would need room that the limit denies.

**Test:** the script of this name, in `tests/bugs/open`.
