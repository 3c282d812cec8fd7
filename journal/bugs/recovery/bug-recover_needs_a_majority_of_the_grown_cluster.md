# `recover` went ahead with two machines of five

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Their disks were from before the cluster grew. Machines that only the cluster file named were counted
if they answered, and forgotten if they didn't. Two of five then acknowledged rounds, which were lost when the others returned.

**Fix:** The file's silent machines count as absent, for the majority and for the voters.

**Test:** `test_recover_counts_the_silent_machines_that_old_disks_never_knew`.

**Cost:** A cluster file that still names removed machines asks for a larger majority.
