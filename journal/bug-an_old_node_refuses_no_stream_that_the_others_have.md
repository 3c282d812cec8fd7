# A node that went back to 0.2.0 makes openings fail

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing operators' tools.

It is `failing`, yet 30 of 40 openings of an existing `ensemble` stream failed.

**Cause, as read.** The client takes that node's refusal for the cluster's.

**Test.** `tests/bugs/open/an_old_node_refuses_no_stream_that_the_others_have.py`.
