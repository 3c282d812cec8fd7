# A task's count started afresh beside a namesake

**Found by** the author of an earlier fix, who listed it as left over. When a task with a file of the same name joined or left a call of `collect`, the other's shots in `out` were neither extended nor returned.

**Cause.** A point's id covers its file's name, which was a hash only while the call had a namesake.

**Fix.** A task keeps the name that it has in the workloads under `out/tasks/`. Two tasks may have had the same one in separate calls, so files now lie under their hashes, and the workload's `file_label` names them.
That also lets a circuit be called `tasks.toml`, which the workload overwrote. Always using the hash, or always the name, would have orphaned stored counts.

**Tests.** `test_a_task_keeps_its_count_as_namesakes_come_and_go`, and the two after it.

**Cost.** A call reads the earlier calls' files once.
