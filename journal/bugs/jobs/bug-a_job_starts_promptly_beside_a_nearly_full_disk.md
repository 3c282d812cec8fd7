# Jobs started late beside a nearly full disk

**Found by:** a model that wrote none of the code, testing operators' tools.

**How it showed:** With one node of three under its reserve, each job started 31 to 62 s late. So did jobs beside a generator that couldn't start.

**Cause:** That node saves no models, and its generator seemed to be loading them. The others left it its streams for 30 s, and the lead then waited 30 s more.

**Fix:** A generator says when it can't get ready: its node can't save a piece, its last try failed, or it is a witness. Nobody waits for it then.

**Test:** The script, and `JobWaits.NotForAGeneratorThatCannotLoadIt`. **Cost:** None.
