# `--renew_admin` failed after a restore, if the file's first node was no member

**Found by:** the whole CI under load, in which `recover_works_though_the_lowest_id_came_after_the_backup.py` failed once. Its nodes' logs were gone.

**Cause:** `--renew_admin` spoke only as the file's first node. `recover` leaves that node out if it is silent, or if the old disks resume by themselves and know its id as removed. We infer the second: the script's copies are taken so close together that they may.
A backup of the whole stopped cluster gives the same error every time.

**What failed:** The tester's script had waited for a sign that the disks didn't resume. We took that wait for luck, and removed it.

**Fix:** It speaks as the node that most others admit, as `recover` does.

**Test:** The script of this name.

**Limit:** Beside a sound catalog, `recover` doesn't add a machine whose id was removed before the backup, since a removed one looks the same. `machine add` does.
