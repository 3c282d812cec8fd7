"""`rounds_per_shot` counts a model's rounds, which needn't be its circuit's. `passes` counts a loop's."""

import re
from typing import TypeAlias

import stim

from seamgrid import _core
from seamgrid._exact_text import exact_text
from seamgrid.circuits import error_model
from seamgrid.model import ENDLESS, Model, ModelRounds

Source: TypeAlias = stim.Circuit | stim.DetectorErrorModel | Model


def shot_length(rounds_per_shot: int) -> _core.ShotLength:
    if not 0 <= rounds_per_shot < 2**64:
        raise _core.Error(f"a shot can't have {rounds_per_shot} rounds")
    if isinstance(rounds_per_shot, ModelRounds):
        return _core.ShotLength.in_model_rounds(rounds_per_shot, rounds_per_shot.detectors)
    return _core.ShotLength(rounds_per_shot)


def wanted_rounds(
    rounds_per_shot: int | None, passes: int | None, source: Source, model: Model
) -> int | None:
    """The `rounds_per_shot` that a call asks for by either keyword."""
    if passes is None:
        return rounds_per_shot
    if rounds_per_shot is not None:
        raise _core.Error("give `passes` or `rounds_per_shot`, not both")
    if not isinstance(source, stim.Circuit):
        raise _core.Error("`passes` needs the circuit, since Stim folds an error model's loop as it likes")
    if not 0 < passes < 2**64:
        raise _core.Error(
            f"a loop can't have {passes} passes; for an endless shot, give `rounds_per_shot=ENDLESS`"
        )
    return ModelRounds(_core.ShotLength.of_passes(passes, exact_text(source), model._compiled).rounds)


def check_length_is_clear(
    client: _core.Client | None, name: _core.StreamName, length: int, model: Model
) -> None:
    """Raises `Error` if the model's shots of that length may not be those that are meant."""
    circuit = None if model._circuit is None else exact_text(model._circuit)
    _core.check_length_is_clear(client, name, model._compiled, shot_length(length), circuit)


def _edges(errors: stim.DetectorErrorModel) -> set[frozenset[str]]:
    pieces = re.findall(r"(?:^error\S*|\^)([^^\n]*)", str(errors.flattened()), re.MULTILINE)
    return {frozenset(re.findall(r"D\d+", piece)) for piece in set(pieces)}


def needs_a_check_of_its_own(
    dem: stim.DetectorErrorModel | Model, circuit: stim.Circuit, length: int
) -> bool:
    """Whether a device's bare length could count a perfect round of `dem` that the circuit doesn't show."""
    if length == ENDLESS or isinstance(length, ModelRounds):
        return False
    if not isinstance(dem, stim.DetectorErrorModel):
        return True
    try:
        own = error_model(circuit)
    except _core.Error:
        return True
    return own != dem and _edges(own) != _edges(dem)
