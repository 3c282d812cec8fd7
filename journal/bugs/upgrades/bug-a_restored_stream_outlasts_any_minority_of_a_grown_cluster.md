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

## What that fix broke

A model that wrote none of the code found both, testing the fix.

| How it showed | Fix | Test |
|---|---|---|
| With an old file, `recover --yes` added a machine that had been given up to a cluster that was never restored. | Beside a sound catalog, every member that answers must have it in its own file. | `fixed/recover_adds_no_machine_to_a_healthy_cluster.py` |
| An added machine rebooted meanwhile. The second run took it for a drained member, and reported success. | One that never served is taken out again, so the second run finds it. That waits 5 s for one that is starting, and names it if it stays silent. Any failure also names `machine add`. | `timed/recover_carries_on_adding_a_machine.py`, whose kill must come within a fraction of a second |

**Limit:** If all members were also restarted while that given-up machine was awaited, nothing tells the first case from a restore. `recover` announces it, and nothing is lost.
