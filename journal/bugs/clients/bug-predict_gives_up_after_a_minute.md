# `predict --cluster` waited five minutes in an outage

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** The manual's minute held only for opening. Afterwards one limit of 300 s served both a cluster at work
on a long shot and one that was gone.

**Fix:** It fails after a minute in which no node was reachable, or rounds were neither acknowledged nor refused. A cluster that
answers still has five minutes.

**Test:** `tests/client/test_python_clients.py`: `test_predict_gives_up_on_a_cluster_that_has_gone`, which waits out the minute.

**Cost:** None known.
