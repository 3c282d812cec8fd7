# A refused soft circuit of a few rounds still replaced a running device

A model that wrote none of the code found it, testing [the fix for longer circuits](bug-a_refused_circuit_with_the_same_gates_replaces_no_device.md). That fix didn't cause it.

**How it shows.** With shots of two or three rounds, a circuit that differs only by its refused readout noise opens the stream. The running device then raises an error, and nothing acknowledged is lost.

**Cause,** by reading. Such a circuit may open a stream of version 5, so that what an earlier release stored can be read. This release gives that version too, to short shots that need nothing of version 6.

**Fix.** Nothing in the stream tells the two apart, so the guess by versions is gone. Such a circuit is always refused, and opens a stream only with `drain=True`.

**Test:** the script of this name, and `a_stored_soft_stream_ignores_no_probability` for the option.
