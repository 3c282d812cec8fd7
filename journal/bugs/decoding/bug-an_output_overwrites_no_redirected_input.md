# `predict` overwrote shots that came through standard input

**Found by:** a model that wrote none of the code, testing the connectors.

**How it showed, and why:** The guard compared only the paths that flags name, so `--out shots < shots` emptied the file.

**Fix:** Standard input and output are compared too.

**Test:** `tests/decode/test_file_commands.py`: `test_an_output_overwrites_no_redirected_input`.

**Cost:** None known.
