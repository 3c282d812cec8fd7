# An upgrade from 0.1.0 made intact journals look like copies

**Found by:** CI, in `tests/bugs/replaced/an_unfinished_upgrade_can_be_undone.py`, which is its test.

**How it showed, and why:** Two upgraded nodes of three waited for the third. Root's start gives the files to another user than 0.1.0's, and a segment that has changed since it was last written passes for a copy.

**Fix:** A segment whose two times were equal gets equal ones again after that change of owner. A real copy's still differ. It costs nothing.
