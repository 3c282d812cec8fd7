# A worker's refused call was saved anyway

**Found by:** a model that wrote none of the code, testing the streaming clients.

**How it showed, and why:** A pool's task stopped at `BacklogFull`, and the next repeated that call with a new producer. The stream then had 410,000 shots for 400,000, and all later ones were shifted.
A worker's call took its rounds and raised afterwards. Only that producer knew, and leaving it saved them.

**Fix:** `BacklogFull` comes only before taking. A worker heeds the nodes' word that its stream is full, and sends each call as one batch if it fits, which the nodes admit whole.
A call that is refused after all goes on waiting, and after 10 s without progress raises `TimeoutError`, with a true `position`. See [the options](../../decisions/worker-exit.md).

**Test:** `tests/client/test_refused_workers.py`, seen failing without the fix.

**Cost:** A worker that is its own reader can no longer append more than there is room for in one call of over 65,536 rounds or 4 MiB: that now gives `TimeoutError`. The test that did so with 7 million rounds was split into one for each case.
An idle worker on a full stream asks its nodes five times a second.

**The finder's script** gives up after 200 tries, and starts its reader after 5 s. A quiet machine now uses up the tries first, so it ends with 150,000 shots, none lost or doubled.
Its copy in `tests/bugs/replaced` starts the reader after 100 refusals at the latest, and asserts the same.
