# A backup at other addresses acted on the live cluster

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Copies were started under a cluster file with other addresses, as for a drill. Their nodes showed as
`failing`, but went on using the addresses in their catalog. So `stream delete` on the drill deleted the live stream, and `recover
--yes` stopped the live etcds.

**Fix:** No node starts on a directory whose catalog has it at another address. It asks only the cluster file's nodes, and waits
until they show that the directory is merely old, or another cluster's. It doesn't exit, since a foreign disk must need no
operator.

**Test:** `test_a_backup_at_another_address_reaches_no_live_cluster`, seen failing without the fix.
`test_a_former_machines_disk_serves_the_one_with_its_id` guards the other side.

**Cost:** A node reads its saved catalog twice as it starts. One that waits shows as `unreachable`, and only its log says why.

**What failed:** A tester showed that a removed machine's directory still started anywhere, since its catalog has no address for it. It now waits too, unless its catalog
and the cluster file agree on some node's address. The same test has that case; its first form was still waiting for the refusal after 100 s without the fix.
