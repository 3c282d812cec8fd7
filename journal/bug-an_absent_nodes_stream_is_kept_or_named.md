# Two histories give out one id, and nothing names the stream that loses it

**Found by:** a model that wrote none of the code, testing the fixes to `recover`.

**How it showed, and why:** Old copies resumed, and opened a stream under the id that an absent node's stream has. On its return
that node sets its rounds aside and logs a warning. Its report then lacks the stream, so no `recover` names it.

**Fix:** None yet, and none was tried.

**Test:** Its script, which is expected to fail.

**Cost:** None known.

**Left open:** The node could keep the displaced record and report it. Keeping the stream would take a new id for its journal
entries.
