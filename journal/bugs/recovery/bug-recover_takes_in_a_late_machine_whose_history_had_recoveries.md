# `recover` never takes in a late machine whose history had more recoveries

**Open.** A model that wrote none of the code found it, testing restores. Such a machine is now [refused at once](../../decisions/late-machines.md), so the attempt stops nothing.

**How it showed.** After a backup, a cluster was recovered twice and grew to six. The backup was restored while the sixth machine was away. Once that returned, each `recover` registered it, waited in vain and took it out again. A stream that only it had stayed away, whole on its disk. With four machines, the finder saw the attempt stop the catalog, and the next `recover` mend it.

**Cause.** A node follows no catalog from an earlier recovery than its own copy's. A member says so, and `recover` rebuilds. This machine was no member.

**What failed.** `recover` was made to rebuild if a machine that it would add had a catalog from a later recovery. That took the machine in, and a trial kept the streams and the job from after the restore.
But a rebuild starts from the copy with the highest revision, which was the abandoned one. A second model then saw acknowledged shots of the history in service replaced, a running job fail, and a removed machine come back.
That is worse than a machine that can't join, so the rule was undone. A fix has to rebuild from the catalog in service.

**Two more cases,** both as old as this one. A late machine that has a move which the catalog lacks can't join either: `recover_takes_in_a_late_machine_that_has_a_move`.
And the vain attempt can stop a healthy stream, if a member was removed since the restore: `recover_for_a_late_machine_brings_back_no_removed_one`. Two of its replicas then wait for the removed machine and the late one. That happened in 2 runs of 2 at ae49ee75, and as often after the rule was undone. Its cause wasn't traced.

**Tests:** `recover_rebuilds_for_a_newcomer_with_a_later_recovery` in `tests/bugs/open`. Those two and the script of this name have short time limits, so they are in `tests/bugs/timed`. Two scripts `recover_for_a_late_machine_*` in `tests/bugs/timed/fixed` show what the undone rule broke.
