# A stranger's first frame filled a node's memory

**Found by:** a model that wrote none of the code, testing the clients and their ports.

**How it showed, and why:** A node learns who is calling from the first frame, and took up to 64 MiB of it, in a buffer of twice that. Twelve
connections of another Unix user, or of a revoked one, cost it 1.5 GiB.

**Fix:** Until a caller is admitted, and once they are rejected, frames over 8 KiB are thrown away as they arrive.

**Tests:** `test_frames_before_hello_take_no_memory` and `Echo.SkipsLongFramesIfAskedTo`.

**Cost:** One comparison for each frame.

**Rejected:** Closing the connection at such a frame. A client that sends a model right behind its `Hello` would then never hear why it was rejected.
