# Measurements were converted by a circuit that had changed

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** A producer kept the caller's circuit, and compiled its converter at first use. A loop that reused the
object got 507 errors in 1,000 shots.

**Fix:** `open_producer` copies the circuit.

**Test:** `tests/client/test_python_clients.py`: `test_a_changed_circuit_changes_no_open_producer`.

**Cost:** None known.
