# A shot past the kernel's limit was called unexplained

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** Only sweeps and files checked the limit. A stream took such a shot, and the unit turned the kernel's
error into a failure record.

**Fix:** A producer refuses the first batch of such a shot. If one is stored all the same, the unit marks its record as too large,
and the consumer gets an error.

**Test:** `tests/client/test_python_clients.py`: `test_a_shot_that_is_too_large_to_decode_is_refused`.
`Corrector.TellsAWindowThatIsTooLargeFromOneWithoutACorrection` has the unit's part.

**Cost:** A byte in each batch of corrections, which older programs skip. A stream that declared such a length and always sealed
early is now refused too.

**What failed:** The producer's check first built the kernel's tables for any window of over 2 million detectors, at its first
batch. That took the night's p99 lag from 21 ms to over 500, which only timing it showed. It now builds them from 16 million.
Models that were loaded late on the nodes were the wrong first guess.
