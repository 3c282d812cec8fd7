# `recover --gone` succeeded and changed nothing

**Found by:** a model that wrote none of the code, testing upgrades and restores.

**How it showed, and why:** Four restored nodes of five resumed by themselves. The catalog was sound and every stream had a majority, so `recover` never looked at `--gone`.

**Fix:** It rebuilds whenever `--gone` names a member. It refuses one that answers, or that the cluster file has.

**Test:** `test_gone_gives_the_place_to_the_new_machine_though_the_old_disks_resume`.

**Cost:** None.
