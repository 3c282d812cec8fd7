# `job fetch` and `sweep` overwrote a user's own files

**Found by:** a model that wrote none of the code, checking faults, saw that `job fetch` takes any directory without other results.

**How it showed, and why:** That is harmless but for the names that it writes. A `timeline.png`, an `error_rates.png` or the figures of an earlier `analyze` were
replaced or removed, and another program's `run.json` could be changed.

**Fix:** Before a directory's first run, such figures get `copy-of-` before their names. Such a `run.json` is refused. Refusing every directory that
isn't empty would have broken `--out .`, which the manual allows.

**Test:** `Out.KeepsTheUsersOwnFiguresAndRunJson`.

**Cost:** None known.
