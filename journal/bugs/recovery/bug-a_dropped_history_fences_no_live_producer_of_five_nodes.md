# A dropped history can still end the kept one's producers

**Open.** A model that wrote none of the code found it, testing restores. Release 0.3.0 has it too.

**How it shows.** Four of five disks are rolled back, and producers write on. The intact fifth returns, in whose history more producers had opened, and `recover` keeps the history of the four.
Their producers then hear that "a newer producer has opened it". Nothing acknowledged is lost, and opening again works.
On real nodes that took 2 runs of 11, and 3 of 11 with a restored node down when the fifth returned. In the simulator it took every run in which that node stayed down for 200 ms or more, and none of the others.

**Cause,** by reading. The kept history's owners [leap past the other's](bug-a_dropped_history_fences_no_live_client.md) only if no restored replica has a greater promise.
One that has just restarted takes the intact node's promise before it learns that its own disk is old. Then nobody leaps.

**Why it is open.** It was found late, and no fix was tried. A replica would have to know from which history each promise came, and the last change to those rules brought back an old cursor, which is worse than a false alarm.

**Test:** the script of this name, in `tests/bugs/open`, on simulated time.
