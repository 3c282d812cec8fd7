# A program took a rare ELSE for a likely error

**Fixed.** Following likely errors without detectors caused it, and no release had it. A model that wrote none of the code found it, testing that change.

With `E(0.99)` and then `ELSE_CORRELATED_ERROR(1)` on a logical operator, a program got 969 of 1,000 shots wrong.

**Cause.** It took the ELSE's argument for its chance, which is 1%.

**Fix.** Each correlated error has its chance within its chain. That also ranks an edge's causes. It costs one more pass over a block when compiling, which wasn't timed.

**Test.** `test_a_rare_else_is_no_likely_error`.
