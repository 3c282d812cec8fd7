# `machine replace` onto a member left two machines

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** Only `drain` checked the cluster's least size.

**Fix:** The one function that marks a node as draining checks it, counting the node that the same edit admits.

**Test:** `Plans.ReplaceNoMachineByAMemberIfTooFewWouldStay`.

**Cost:** None known.
