# `os.execv` silently dropped what a producer had taken

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** 9,009 of 50,000 shots were saved. The manual lets only a signal or `os._exit` skip saving, but `exec` runs no exit handlers either.

**Fix:** An audit hook saves before it. Python offers no other way to hear of it. Our first hook was in Python, and the test of interrupts showed that signals then struck inside it.

**Test:** `test_exec_saves_what_was_taken`.

**Cost:** One call for each audited event, in a process that has opened a stream.
