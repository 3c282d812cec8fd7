# A node that started before its IPv6 name resolved was never reached

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A node listens on IPv6 if its name has only such addresses, and chose IPv4 for good if the name didn't
resolve yet, as after a power loss.

**Fix:** With an unknown name it listens on both families, if the machine has IPv6.

**Test:** `ListenHost.ServesBothFamiliesWhileTheNameIsUnknown`, seen failing without the fix.

**Cost:** None.
