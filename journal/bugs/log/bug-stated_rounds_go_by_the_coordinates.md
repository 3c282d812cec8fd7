# A file's true rounds were refused

**Found by** a model that wrote none of the code, testing sweeps. A repetition code of 30 rounds that listed its detectors check by check was refused with 30, and taken with 3. Without resets, 15 passed in silence.

**Cause.** [The check](../../decisions/stated-rounds.md) counted the model's layers. Those serve the decoder: they follow the detectors' order, and are as thick as the longest edge.

**Fix.** It counts a coordinate's different values, whatever the order and the edges. Which coordinate is time:

| File | Time is |
|---|---|
| A circuit | The one that rises with its detectors' last measurements, by a correlation over 0.8. Demanding that it never fall would fail for checks that are half a step apart. |
| An error model with a loop | The one that the loop shifts. |
| A flat error model | The one that never falls. If a later one rises alone from most detectors to the next, it may be either: a number must fit both to pass in silence, and neither to be refused. |

Accepting a number that fits any coordinate was the first idea. It would take d for the rounds of every surface code.

**What remains.** A flat error model that is listed by check is the very text of a conventional one with space and time swapped. Its boundaries don't settle that, since a memory swapped so is a stability experiment. So both readings get a warning, and neither is refused, but
[neither gets rates per round](../../decisions/stated-rounds.md#a-warning-was-not-enough). Time is thought to be possibly first only if the boundaries lie at the ends of the other reading, or every conventional memory would get that warning. One in no order at all is judged by its layers, and never refused.

**Tests.** The last two of `test_stated_rounds.py`.

**Cost.** Building a model sorts its sample's detectors once for each coordinate, and reads a circuit once more. A flat error model with time first may get a warning for its true rounds.
