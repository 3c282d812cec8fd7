# A flipped bit in a frame's length silenced its connection

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** The length has no check of its own, so the reader waited for 32 MiB. Signs of life kept coming, and each renewed its timeout.

**Fix:** When a read starts with a sound frame while another is unfinished, the reader follows the lengths back. If the unfinished one ends there in its own checksum, the connection ends.
The second check keeps a payload that holds a frame from ending a connection. It is made once for each frame.
A tester then damaged the frame's body too. So eight such reads of under 500 bytes each also end it, since no long frame arrives like that.

**Not chosen:** A checksum of the length needs a new wire version, and so no upgrade node by node. A least rate would end slow links, and miss busy ones.

**Test:** `Framing.ARaisedLengthIsNoticedAtTheNextFrameButANestedFrameIsNoDamage`.

**Cost:** A few comparisons for each read that ends within a frame.
