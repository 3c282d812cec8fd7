# A refused soft circuit replaced a running device

**Found by:** a model that wrote none of the code, testing [the fix that lets such a circuit's stored stream be read](../upgrades/bug-a_stored_soft_stream_ignores_no_probability.md).

**How it showed, and why:** The circuit differed from the running device's only in its noise, and had the same `dem`. It could open any stream that exists, and so fenced that device, only to refuse every measurement.

**Fix:** It opens only a stream with a model of version 5, as earlier releases stored. For any other it gets its refusal, and fences nobody.

**Test:** the script of this name.

**Cost:** None. A stream that has version 5 can't show which circuit stored it, so there the circuit still opens, as it must to read it. [Very short shots](bug-a_refused_short_circuit_replaces_no_device.md) have that version in this release too.

That guess by versions has since given way to the option `drain`.
