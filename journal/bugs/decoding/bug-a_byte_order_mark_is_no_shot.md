# A byte-order mark counted as a shot

**Found by:** a model that wrote none of the code, testing the connectors.

**How it showed, and why:** The mark was removed from the first line after that was read, so an empty `hits` file had one blank
line, which is a shot.

**Fix:** It is skipped before the first line is read.

**Test:** `tests/decode/test_file_commands.py`: `test_a_byte_order_mark_is_no_shot`.

**Cost:** None known.
