# The replacement of a machine that never came couldn't be run again

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Such a machine goes before its successor is registered. A command that was interrupted in between found neither, refused, and could leave the certificate valid.

**Fix:** A second run knows the machine by its certificate or the cluster file, as `machine remove` does, and sees it off again.

**What failed:** Leaving it in the file until its successor was there. Another tester refused or interrupted the command, and the file's extra node then kept two of three from resuming.

**Tests:** This script, `a_refused_replacement_costs_no_majority.py` and `an_interrupted_replacement_costs_no_majority.py`, in `tests/bugs/fixed`.

**Cost:** None.
