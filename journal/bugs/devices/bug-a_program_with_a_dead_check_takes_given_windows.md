# A program with a dead check was refused despite its windows

**Found by:** two models that wrote none of the code, testing clients.

**How it showed, and why:** With one ancilla at 0.5, `Program(core=700, buffer=700)` was "too noisy for any window". The default windows were found first, and none are enough for a check that may stay dead for ever.

**Fix:** Such a program compiles, and runs once it is given both a core and a buffer, with a warning. Without both it is still refused, and the error says what to give. In C++ that error now comes when it is run.

**What failed:** Leaving its model without windows, since every node refuses a program's model that has none. It has the longest in the meantime.
Running with those by default would hold each outcome back for 20,000 rounds, and still add errors to longer shots in silence.

**Test:** `test_with_both_it_is_as_accurate_as_pymatching`, in process and on a cluster.

**Cost:** None.
