# A soft stream gave the hard model's gaps

**Found by:** a model that wrote none of the code, testing clients and circuits.

134 shots whose data readout was all erased got the highest gap, and 66 of them were wrong. [Another entry](bug-a_soft_stream_gives_no_false_confidence.md) has the cause, the fix, the test and the cost.
