# `predict` ignored a group's umask

**Found by:** a model that wrote none of the code, testing the connectors.

**How it showed, and why:** Its outputs were made with mode 644.

**Fix:** They are made with 666, less the umask.

**Test:** `tests/decode/test_file_commands.py`: `test_outputs_follow_the_umask`.

**Cost:** None known.
