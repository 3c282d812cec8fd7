# An interrupted `recover` never named its losses

**Found by:** a model that wrote none of the code, testing the leads that others had left.

**How it showed, and why:** It printed the streams in doubt after it had told the nodes to accept their losses. Ended in between,
it left nothing for the next run to find.

**Fix:** It names each stream before it accepts the loss.

**Test:** `test_recover_names_a_stream_before_it_accepts_its_loss`.

**Cost:** None known.
