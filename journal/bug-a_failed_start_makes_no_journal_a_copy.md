# A failed start of 0.3.0 makes a journal pass for a copy

**Found by:** a model that wrote none of the code, testing the fixes to restores.

**How it shows:** Three nodes are killed, and one's start under c689fd7a fails on a busy port. It and one other then start under this release, and wait for the third or for `recover`. Nothing is lost.

**Cause, from reading:** c689fd7a sets the mode of `journal/` at each start. The directory has then changed after its last write, which is also all that shows of an `rsync` over it.

**Open.** No fix was tried. Dropping that sign would bring back a loss. The script is in `tests/bugs/open`.
