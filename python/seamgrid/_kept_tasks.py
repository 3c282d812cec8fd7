"""The names under which earlier calls counted their tasks in a directory."""

import hashlib
import json
import tomllib
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

from seamgrid._core import DEFAULT_RULE

WORKLOAD = "tasks.toml"
_KEYS = ("rule", "estimator", "metadata", "postselected_detectors", "postselected_observables")


class KeptTasks:
    def __init__(self, out: str | Path | None) -> None:
        self._digest = cache(lambda file: hashlib.sha256(file.read_bytes()).hexdigest())
        self._points: dict[str, dict[str, str]] = defaultdict(dict)
        if out is None:
            return
        unreadable = (OSError, ValueError, KeyError, TypeError)  # The sweep says if the results are damaged.
        with suppress(*unreadable):
            records = json.loads(Path(out, "run.json").read_bytes())["runs"]
            for source, record in {Path(record["source"]): record for record in records}.items():
                with suppress(*unreadable):
                    self._add_run(Path(out, "tasks", source.parent.name), record.get("entries"))

    def _add_run(self, folder: Path, entries: list[dict[str, Any]] | None) -> None:
        for place, table in enumerate(tomllib.loads((folder / WORKLOAD).read_text("utf-8"))["streams"]):
            name, rules = table.get("file_label", table["circuit"]), table.get("rule", DEFAULT_RULE)
            for rule in rules if isinstance(rules, list) else [rules]:  # 0.3.0 wrote lists, and no `entries`.
                task = self._task(table | {"rule": rule}, folder)
                self._points[task][name] = entries[place]["strong_id"] if entries else f"{task} {name}"

    def _task(self, table: Mapping[str, Any], folder: Path) -> str:
        files = [table.get(key) and self._digest(folder / table[key]) for key in ("circuit", "decoder_dem")]
        return json.dumps([*files, *map(table.get, _KEYS)], sort_keys=True)

    def points_of(self, table: Mapping[str, Any], folder: Path) -> dict[str, str]:
        """By each name that such an entry has had: a key of its point. Its files are in `folder`."""
        return self._points[self._task(table, folder)] if self._points else {}
