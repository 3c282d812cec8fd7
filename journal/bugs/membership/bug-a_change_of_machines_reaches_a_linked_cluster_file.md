# A change of machines replaced a link to the cluster file

**Found by:** a model that wrote none of the code, testing the clients and the command line.

**How it showed, and why:** After `machine remove --cluster LINK`, the real file still had the node. The new text was renamed over the link.

**Fix:** It replaces the file that the link leads to.

**Test:** `ClusterFiles.AreChangedThroughALink`, seen failing without the fix.

**Cost:** The real file's directory must be writable.
