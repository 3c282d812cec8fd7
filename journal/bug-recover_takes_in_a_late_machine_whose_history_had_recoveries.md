# `recover` never took in a late machine whose history had more recoveries

**Found by** a model that wrote none of the code, testing restores.

**How it showed.** After a backup, a cluster was recovered twice and grew to six. The backup was restored while the sixth machine was away. Once that returned, each `recover` registered it, waited in vain and took it out again. A stream that only it had stayed away.

**Cause.** A node follows no catalog from an earlier recovery than its own copy's. A member says so, and `recover` rebuilds. This machine was no member.

**Fix.** `recover` also rebuilds if a machine that it would add has this cluster's catalog, from a later recovery. In a trial, the streams that had been written since the restore stayed whole. A job that had run since needed a second `recover`, as `status` said.

**Tests:** `recover_rebuilds_for_a_newcomer_with_a_later_recovery`. The script of this name has short time limits, so it is in `tests/bugs/timed/fixed`.

**Cost:** none otherwise.
