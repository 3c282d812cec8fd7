# A consumer in other cells couldn't get a stream's model

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** With `replicas` and three cells or more, a new client asked only the nodes of its two cells for the
model, which only the stream's replicas keep. It failed after a minute, with no fault.

**Fix:** Told that a node lacks the model, the client links to the stream's replicas and asks them too.

**Test:** `test_a_client_of_any_cell_gets_a_streams_model`.

**Cost:** None known.
