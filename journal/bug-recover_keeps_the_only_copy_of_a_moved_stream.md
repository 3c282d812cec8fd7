# `recover` deleted the only copy of a moved stream

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A machine was replaced in a stream while it was away, and the new replicas lost their disks. The
rebuilt catalog left the old holder out, so it dropped its copy.

**Fix:** If a majority of a stream's replicas have spoilt disks and a former holder has more rounds than any, `recover` puts it in
the place of the worst.

**Test:** `test_recover_recalls_a_machine_that_was_replaced_while_away`.

**Cost:** None known.
