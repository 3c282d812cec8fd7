# Python took a bare cursor in mid-shot for no flips

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** After a C++ consumer had confirmed in mid-shot with no state, Python gave that shot as complete,
without its earlier corrections' observables.

**Fix:** `open_consumer` refuses such a cursor, and a state whose header Python can't have written.

**Test:** `tests/test_python_clients.py`: `test_a_cursor_in_mid_shot_without_its_observables_is_refused`.

**Cost:** The C++ consumer must read on to the end of a shot before Python can take over.

**Left open:** Another program's state that happens to look like Python's header is still taken for one. A longer mark would need
a new format, and the old one would still have to be read.
