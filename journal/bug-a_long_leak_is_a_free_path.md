# Soft input is inaccurate with very long leaks

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to soft input.

One check that leaked for 200 rounds gave 333 errors, where PyMatching makes 13. Up to 20 rounds they are equal.

**Cause, as read.** Probably that an erased result's edge weighs 2, and not 0.

**Test.** `tests/bugs/open/a_long_leak_is_a_free_path.py`.
