# `machine remove 010` removed machine 8

**Found by:** a model that wrote none of the code, following the manual.

**How it showed:** An id that was padded as in a host's name removed another machine. `--seed 010` was seed 8, and `08` was refused.

**Cause:** CLI11 converts integers with base 0, so a leading zero means octal.

**Fix:** Every integer option of every command loses its leading zeros before it is converted.

**Cost:** A run that was made with `--seed 010` needs `--seed 8` to be repeated.

**Test:** `test_a_padded_id_names_no_other_machine`.
