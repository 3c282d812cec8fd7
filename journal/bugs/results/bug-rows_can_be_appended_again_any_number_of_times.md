# The 33rd file that was set aside stopped a directory

**Found by** a model that wrote none of the code, testing sweeps. After a month of merging a colleague's rows, every run ended with "File name too long".

**Cause.** Each copy got one more `copy-of-`. **Fix.** Copies after the first are numbered, at no cost.

**Test.** `Out.SetsAsideAnyNumberOfFiles`.
