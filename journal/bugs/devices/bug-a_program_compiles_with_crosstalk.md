# A program with crosstalk was refused as if it exchanged X and Z

**Found by:** a model that wrote none of the code, testing clients. It met two such circuits in about 700, and 0.3.0 has it too.

**How it showed, and why:** A round's weights still depended on the shot's end from one round further away than the cover allows for, so two of its shots didn't fit together.
The edges and parts were the same. We think that Stim splits such an error by the other errors that it knows, but didn't trace that.

**Fix:** If the cover's shots don't fit, it is made again with two more rounds on each side. If that fails too, the first error stands.

**Test:** The script, which is its finder's circuit written out, and also compares the errors with a decoder's.

**Cost:** Such a program holds two more rounds back. One that does exchange X and Z is compiled again before it is refused. No program that a release compiled takes that step.
