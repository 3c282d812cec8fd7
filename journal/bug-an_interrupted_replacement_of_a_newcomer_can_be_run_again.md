# The replacement of a machine that never came couldn't be run again

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Such a machine goes before its successor is registered. A command that was interrupted in between found neither, refused, and could leave the certificate valid.

**Fix:** The machine stays in the cluster file until its successor is there. A second run knows it by that, or by its revoked certificate, and sees it off again.

**Test:** `tests/bugs/fixed/an_interrupted_replacement_of_a_newcomer_can_be_run_again.py`.

**Cost:** None.
