# Two finds of the fuzzers

**Found by:** three new fuzzers, of devices with and without soft readout, of programs, and of compiled models of every version.
The last also decodes a shot of each model that is accepted, and compares the kernel with the reference. Each had ten minutes and 4 GB, and the seven older ones four minutes.

| Fuzzer | Inputs | Find |
|---|---|---|
| Devices | 337,000 | None |
| Programs | 32,000 | A block with `MZZ(-.01)` never finished compiling. |
| Compiled models | 888,000 | The matcher computed an address from a null pointer when its first half-pass had no defects. It read nothing there. |
| The older seven | 6.9 million | None |

**Cause of the hang:** The circuit's parser took any number for a probability, and a program's compiler marks an unexplained edge by a negative one. Python's users are spared, since Stim reads their circuits first.

**Fix:** The parser refuses a probability outside 0 to 1. The matcher looks for no couples without defects. Neither has a cost worth timing by itself.

**Tests:** `Circuit.NamesTheLineAndTheCause`, and both inputs in `tests/corpus`.
