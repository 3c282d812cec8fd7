# `$SEAMGRID_CLUSTER` overrode `--cluster`

**Found by:** a model that wrote none of the code, running the manual's commands.

**How it showed:** With the variable naming one cluster, `user revoke ada --cluster OTHER` revoked her in the first, and reported success.
Thirteen verbs of `user`, `machine`, `job` and `stream` ignored the flag, in 0.2.0 too.

**Cause:** All verbs of a command wrote to one string. CLI11 reads an option's variable even for verbs that weren't named, so the later
verbs overwrote the flag.

**Fix:** Each verb has its own. No other option has a variable.

**Test:** `tests/cluster/test_cluster_flag.py`, of which 13 cases in 19 fail without the fix.

**Wrong guess:** that `stream delete` would delete on the wrong cluster. It is its command's last verb, so it obeyed the flag.

**Cost:** None.
