# A chosen buffer multiplied the errors without a word

**Problem.** The literature's `core = buffer = d` made 27 times the errors at d=9 in the X basis, where strings in time along the seam are cheap.
The compiler knew the buffer that the noise needs, and used it only when the user gave none.

**Fix.** `doubt_about_windows` compares a chosen buffer with the one that the same core would get by itself. Sweeps, `--check`, `submit`, `predict`,
`count_mistakes`, `Model.with_window` and `open_producer` show its warning. A model that is decoded whole has no known buffer, so any gets one.
A shot that fits in one window gets none.

**Not chosen.** Refusing or lengthening the buffer: people study short buffers on purpose, and streams that have one must resume. Predicting the
factor: the overlap's estimate is a bound with a margin, so a buffer just under it is warned of though it may cost little.
