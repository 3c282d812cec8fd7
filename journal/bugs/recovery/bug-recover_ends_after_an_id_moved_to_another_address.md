# `recover` never ended if an id had moved since the backup

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Node 3 was removed after the backup, and its id given to a machine at another address. `recover` asked for its status at the cluster file's address, and sent its
orders to the backup's. So it waited for ever for that node to stop its etcd.

**Fix:** The rebuilt catalog takes the file's address for a member that answers there with an empty directory. One that has a catalog might be the former machine, named by an old file.

**Test:** `Recovery.TakesTheFilesAddressOnlyForAnEmptyMachineThatAnswersThere`.

**Cost:** None.
