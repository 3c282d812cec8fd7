# Heralds without coordinates got rounds of their own

**Symptom.** A surface code of distance 11 with erasure, whose heralds have no coordinates, compiled into 891 rounds instead of 11. A defect took 826 ns, against 88 with coordinates.

**Cause.** Without a time coordinate, layers end where few edges cross. None crosses between the 440 heralds before the first checks, so each became a layer, and the short layers carried on from there.

**Fix.** If over 16 detectors come before the first that has a neighbour, only those with neighbours are cut into layers. That gives 11 rounds, and 186 ns against 73.
The rest of the gap is presumably the kernel's layout, which can't be padded onto a grid without an order by coordinates.

Such models get other ids, so `Model::former` is now a chain, and streams that either earlier release stored still resume.

**What failed.** The first trigger counted the layers without any joined detector. That count grows with a loop's length, so a folded model could differ from its unrolled text, and it changed ordinary random models too.
Raising the limit on flat shots would have hidden the symptom at this distance, and left the rounds wrong.
