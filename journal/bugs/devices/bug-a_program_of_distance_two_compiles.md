# A sound program of distance 2 was refused

**Found by:** a model that was checking [the fix for colour codes](bug-a_program_is_as_accurate_as_a_device_on_a_colour_code.md) on other circuits with rivals.

**How it showed, and why:** Stim's X memory of distance 2 was refused as if a block exchanged X and Z, as it was in 0.3.0. Its three checks are three components that all share errors, so two must share a part. The shots of its cover didn't all choose the same two.

**Fix:** Where the parts don't fit together, each detector is first put with the same one in its block's other uses, and only then opposed to others. If that would join two that share errors, the order is as before.

**Test:** The script. Under four kinds of noise, the program makes 2,022 errors for a decoder's 2,053.

**Cost:** None known. No program that a release compiled takes that step.
