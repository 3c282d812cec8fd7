# An intact disk was called old after its id was used again

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed:** A machine was removed and added again while another was down. After a power loss, a majority with intact disks
didn't resume.

**Cause:** The node that had been down still had the first machine's stamp under that id. The second had never told it anything,
so any stamp outdated it.

**Fix:** A node that the catalog calls new raises `told_others` to its present stamp, which voids what peers remember of a
predecessor. Doing so for every empty disk would hide wipes.

**Test:** `StampTest.ANewMachineIsNotTakenForAnOldDiskOfTheLastWithItsId`.

**Cost:** That of `Member::is_new`.
