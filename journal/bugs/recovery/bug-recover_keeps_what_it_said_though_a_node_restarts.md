# `recover` left out the newest copy, after saying that it would keep it

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** The node with the newest copy restarted just as `recover --yes` began to act. `recover` waits for the nodes to stop their etcd, and took that node's
silence for a stop. It rebuilt the catalog from a backup, said that the cluster serves, and a stream of 100 shots was gone until the next `recover`.

**Fix:** It waits for every node that answered when it made its plan, and names any that it waited for in vain.

**Test:** `Recovery.RebuildsOnlyOnceEveryNodeThatItCountedOnHasStopped`.

**Cost:** If such a node dies for good, `recover` times out, and must be run again.
