# A finished restore excused a later copy, for new streams

**Found by:** a model that wrote none of the code, testing [streams that open during a restore](bug-a_stream_opens_just_after_most_nodes_were_restored.md).

**How it showed, and why:** A restored node counted as a copy for the first new stream, however much later that came. It was paused while the others wrote that stream, and then let one of them resume from an old copy: 20 shots became 10.

**Fix:** It counts so only towards runs of its peers that it met before it first read the catalog. At first any peer's first run would do, and another tester started that one late.

**Test:** `FinishedRestore.*`.

**Cost:** None known.

**Later:** That fix [went with the rule that it served](bug-a_move_to_a_new_disk_excuses_no_other_nodes_old_copy.md). Any number of copies now wait for the rest, or for `recover`.
