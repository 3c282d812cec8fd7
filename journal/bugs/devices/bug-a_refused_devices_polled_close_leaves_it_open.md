# A device stays closed after a polled `close` fails

**Open.** A model that wrote none of the code found it, testing seals at a user's limit.

**How it shows.** A worker polls `close(timeout=0)` until it says that the shot can't be finished. `seal` then works, but in 6 of 20 tries appends say that the device is closed, though its stream isn't. Nothing saved is lost.

**Cause,** by reading: a poll that times out leaves the device marked as closed, and the one that throws restores that mark.

**Why it stays.** It was found after the last fix, and nothing was tried.

**Test:** the script of this name. It is a race, so it is in `tests/bugs/timed`.
