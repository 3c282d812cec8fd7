# A program's stored shots got other outcomes

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** Of 1,000 shots of a colour code that 0.3.0 stored, 166 read otherwise. [Our better choice of effects](../devices/bug-a_program_is_as_accurate_as_a_device_on_a_colour_code.md) acted on reading, so an update that was read again after an upgrade could differ.

**Fix:** Edges keep their former effects. Each new round notes those that differ, as it does under new noise.

**Test:** The script.

**Cost:** A few bytes for each such edge, in programs that have rivals.
