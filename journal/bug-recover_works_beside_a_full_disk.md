# `recover` fails while the newest node's disk is full

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** It always founds etcd on that node, and then waits for every node that answers to be healthy.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is expected to fail.

**Cost:** None known.
