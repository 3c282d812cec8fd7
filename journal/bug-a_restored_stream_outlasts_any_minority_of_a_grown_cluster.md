# `recover` left out the machines that were added after a backup

**Found by:** a model that wrote none of the code, testing restores. Three nodes were backed up, two added, and the backup restored with the present cluster file.

| How it showed | Cause | Fix |
|---|---|---|
| The two became members, but the restored streams stayed on three nodes. Two failures of five stopped them. | Only a machine's admission extends placements, and `recover` made none. | It ends by admitting each added machine. |
| After a backup of the whole stopped cluster, the three resumed, and `recover` found nothing to do. The two ran as no members. | It looked at the file's other machines only if it rebuilt the catalog. | It registers and admits them as `machine add` does, with no rebuild. One that the catalog knows to be removed stays out. |
| After `--renew_admin`, it refused for good if the file's lowest id was an added machine. | It tried only that node's certificate, by a request that old disks answer for any node. | It tries up to ten, by the request that it needs. |

**Not chosen:** Moving streams while a member is away. That one may have later placements, so `recover` says to run `machine add` later. The same command finishes a `recover` that was interrupted between its rebuild and the moves.

**Tests:** The script of this name, `recover_takes_in_the_machines_added_since_a_whole_backup.py` and `recover_works_though_the_lowest_id_came_after_the_backup.py`, in `tests/bugs/fixed`.

**Cost:** `recover` also waits for the streams to be copied to the added machines.
