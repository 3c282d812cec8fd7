# On a busy machine, splitting ignored its user's weight

**Found by** a tester's script for the shares of splitting, which failed once under load. A model then repeated it, with a spinning process on each core.

**How it showed.** Bob had nine times Ada's weight, and got 0.02 cores to her 0.01.

**Cause.** Her share was a tenth of the machine's cores, as a budget of CPU time. With few cores free it never ran out, and the kernel shared those by threads.

**Fix.** Where her share binds, and not her limit, her runs also pay for the time in which they wait for a core. So they compete for a tenth of the time.

**Test.** `SplitDealer.TellsAShareBesideOthersFromALimit` covers only the lead's part. With 0.6 cores free, the script gave 0.055 to 0.53, and 0.060 to 0.57.
Beside the spinning processes Bob got 0.12 to 0.18 in three runs, and Ada finished no run in its 30 s.

**Cost.** None for a user who is alone, or held by her `--cores`.
