"""Which cluster a command acts on."""

import os
from pathlib import Path

import pytest

from harness import seamgrid

COMMANDS = [
    "status",
    "submit work.toml",
    "job list",
    "job show 3f9c01ab",
    "job wait 3f9c01ab",
    "job cancel 3f9c01ab",
    "job fetch 3f9c01ab --out results",
    "job extend 3f9c01ab work.toml",
    "job delete 3f9c01ab",
    "stream list",
    "stream delete run",
    "user list",
    "user add ada --out ada",
    "user limit ada --streams 1",
    "user revoke ada",
    "machine add --id 3 --address 127.0.0.1:7400",
    "machine drain 1",
    "machine remove 1",
    "machine replace 1 --id 3 --address 127.0.0.1:7400",
]


@pytest.mark.parametrize("command", COMMANDS)
def test_the_flag_names_the_cluster_and_else_the_variable(command: str, tmp_path: Path) -> None:
    """Neither file exists, so the error says which one the command chose."""
    env = {**os.environ, "SEAMGRID_CLUSTER": "variable.toml"}
    for flag, chosen in (["--cluster", "flag.toml"], "flag.toml"), ([], "variable.toml"):
        result = seamgrid(*command.split(), *flag, check=False, cwd=tmp_path, env=env)
        assert f"can't open {chosen}" in result.stderr
