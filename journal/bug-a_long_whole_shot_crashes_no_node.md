# One long shot aborted every node

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** Its correction passed the 64 MiB of a frame, which was an assertion. The consumer then tried each
replica.

**Fix:** A replica declines such a correction, and the consumer gets an error that gives the size and says to use windows.

**Test:** `test_a_correction_too_long_to_send_ends_no_node`.

**Cost:** None known.

**Second step:** The producer refuses a shot whose rounds alone pass the limit, before any is acknowledged.

**Left open:** A shot that passes the limit only through its errors, or that an old client sends, is acknowledged before this is
known. Its stream can't be read past it.
