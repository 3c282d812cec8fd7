# A replica that returns second names none of the rounds that its peers lost: not fixed

**Found by:** the fix's author by reading, and then a model that wrote none of the code, testing restores.

**How it showed, and why:** Most replicas go back unnoticed, and the stream is read past the intact one's end. A peer says that
its disk went back only until its etcd is current. If another returning node has made some of them catch up first, the intact
replica hears it from no quorum, and skips its rounds with nothing set aside. It also showed on five nodes, with two peers put
back once more.

**Fix:** None yet. [The first fix](bug-a_returning_replica_names_rounds_that_were_read_past.md) goes by that passing flag.

**Test:** `tests/bugs/open/a_second_returning_node_names_rounds_that_were_read_past.py`.

**Cost:** None.

**Left open:** A node could keep for good the stamp at which its disk was last found old, and a returning replica compare that
with the stamp that it last saw.
