# `read_shots` with gaps ignored Ctrl-C

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** A consumer that was behind took batches up to 65,536 shots, and found their gaps with the GIL held,
for minutes.

**Fix:** It takes no further batch after 50 ms, and releases the GIL for a batch's gaps unless that is small.

**Test:** `tests/client/test_python_clients.py`: `test_a_read_with_gaps_returns_though_more_has_come`.

**Cost:** A read may give fewer shots. One batch's gaps still can't be interrupted.
