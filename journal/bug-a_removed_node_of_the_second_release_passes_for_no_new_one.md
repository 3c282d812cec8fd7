# A removed node of 0.2.0 passes for a new one: not fixed

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A removed node of 0.2.0 was left running, and `machine replace` named its address for a new id. Streams moved to a node that had never started, and `status` called it
serving, so they had two copies of three. The status of 0.2.0 doesn't say whose it is.

**Fix:** None, and none was built. Its copy of the catalog is no help, since a removed node follows the catalog. Refusing every new member that gives no id would also refuse a
machine of 0.2.0 that joins in mid-upgrade. The data port does check the id, so `status` could greet that too.

**Test:** Its script, which is expected to fail, and needs `$SECOND_RELEASE`.
