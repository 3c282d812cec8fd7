# Giving up a split's plan corrupted the heap

**Found by** a model that wrote none of the code, while it timed `--check` on 24 points up to distance 51. The program died of a segmentation fault in over half of the runs, and printed nothing.

**Cause.** g++ 12.2 miscompiles `Outer{{inner}, f()}`: if `f` throws, the members of the untyped nested aggregate are destroyed twice. A program of ten lines that counts live objects shows it, and shows that `Outer{Inner{inner}, f()}` is right.
`Splitter::Plan` had that form for a point that needs no heat, and giving up is an exception. `--check` gives up when its time runs out. So do a stopped sweep and a cancelled job's generator, which also runs other users' streams.

**Fix.** The nested types are named. A scan of the sources for an untyped list followed by a call found about 60 places. Most are JSON, which is no aggregate, or have no destructor. One in the compiler could also throw, and is named now.

**Test.** `Splitting.PlanningMayBeGivenUpAtAnyMoment` gives up at each check in turn. Without the fix, the C library aborts with a double free.

**A second look.** It takes a nested aggregate with a constant part, such as a default member. So one that is left out, as in `Outer{.later = f()}`, is hit too, and no scan of the text finds that.
g++'s own dumps (`-fdump-tree-gimple`) show it as two armed clean-ups, of an object and of its member. A scan of those found the bug above once its fix was undone, and 33 places in the product's 651 files.
In each, all that follows is constructors and accessors, which throw only for lack of memory, if at all. None was changed.

**What remains.** Nothing stops new code from having that form.
