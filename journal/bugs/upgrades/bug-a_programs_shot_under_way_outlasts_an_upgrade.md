# A program's shot went wrong across an upgrade

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** Of 500 shots of a colour code that 0.3.0 began, 6 were wrong though each release alone gets them right.
[The better effects](../devices/bug-a_program_is_as_accurate_as_a_device_on_a_colour_code.md) change in pairs, so an error whose pieces lay on both sides of the upgrade got only half of a change.

**Fix:** The converter's state says whether its shot began with them. One that didn't keeps the former effects to its end.

**Test:** The script.

**Cost:** A byte in each of a program's batches that ends in mid-shot.
