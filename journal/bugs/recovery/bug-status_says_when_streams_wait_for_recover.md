# `status` didn't say that streams wait for `recover`

**Found by:** a model that wrote none of the code, testing the promises with a recorded history.

**How it showed, and why:** Nodes reported their streams in doubt, but only `recover` read that.

**Fix:** A node with no other problem gives their number, and names the command.

**Test:** `ClusterStatus.SaysThatStreamsWaitForRecover`.

**Cost:** None known.
