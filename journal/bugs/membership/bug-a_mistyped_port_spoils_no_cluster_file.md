# A mistyped port spoiled the cluster file

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** `machine add` with a port among another node's five wrote a cluster file that no command or node could read.

**Cause:** `RegisterNode` compared only the first ports, while the file's reader compares all.

**Fix:** It compares all five, and `machine add` refuses port 0.

**Tests:** `Plans.RegisterNoMachineOnAnothersPorts` and `test_a_mistyped_port_changes_nothing`.

**Cost:** None.
