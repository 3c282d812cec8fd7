# A crash was charged to both of a unit's windows

**Found by:** a model that wrote none of the code, reading the units' code.

**How it showed, and why:** A unit's two workers die together, and the pool knew only the signal. Three crashes beside one bulk window
made its stream's subscription fail, though another stream's window had caused them.

**Fix:** The thread that faults or aborts marks itself in shared memory. The other's order counts as killed, which fails nothing. Without a mark,
as after a signal from outside, both are charged as before.

**Test:** `LongStringTest.ACrashIsChargedOnlyToTheWorkerThatHadIt`.

**Cost:** None known.
