# A soft stream's gaps ignored its flip probabilities

**Found by:** a model that wrote none of the code, checking a record of clients under faults.

**How it showed, and why:** A consumer finds gaps from the corrections alone, which don't show a round's own weights. So shots whose whole readout was erased got the gap of a noiseless one.

**Fix:** Such a consumer is refused, as `decode_batch` is. That, and the refusal of a program's stream, now come before the live device is fenced.

**Test:** `test_a_soft_stream_refuses_gaps_and_keeps_its_device`, seen failing without the fix.

**Cost:** None.
