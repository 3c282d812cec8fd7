# A node with 34,000 models couldn't start again

**Found by:** a model that wrote none of the code, testing the guards.

**How it showed, and why:** A start loaded the model of every stream, closed ones too, and held them all for 10 s and more. That
passed the system's limit on memory mappings.

**Fix:** A model that no client is using is loaded in its turn, four at a time, to check its file and learn its sizes. Its streams
don't hold it. The cache of unused models has at most 256. A stream that is used goes first.

**Test:** `HeldStreamsTest.OldStreamsModelsPassThroughMemoryAFewAtATime`.

**Cost:** A start still reads every model once. Until a stream's turn has come, its room and its model don't count against its
user.
