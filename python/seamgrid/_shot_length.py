"""`rounds_per_shot` counts a model's rounds, which needn't be its circuit's."""

import stim

from seamgrid import _core
from seamgrid.model import Model, ModelRounds


def shot_length(rounds_per_shot: int) -> _core.ShotLength:
    if not 0 <= rounds_per_shot < 2**64:
        raise _core.Error(f"a shot can't have {rounds_per_shot} rounds")
    if isinstance(rounds_per_shot, ModelRounds):
        return _core.ShotLength.in_model_rounds(rounds_per_shot)
    return _core.ShotLength(rounds_per_shot)


def check_counts_passes(
    client: _core.Client,
    name: _core.StreamName,
    length: int,
    source: stim.Circuit | stim.DetectorErrorModel,
    model: Model,
) -> None:
    """Raises `Error` for a bare number that could count the passes of a producer's source."""
    if isinstance(length, ModelRounds) or not 0 < length < 2**64:
        return
    kinds = stim.CircuitRepeatBlock | stim.DemRepeatBlock
    loops = [
        (step.repeat_count, _detectors_in(step.body_copy())) for step in source if isinstance(step, kinds)
    ]
    _, in_pass = max(loops, key=lambda loop: loop[0] * loop[1], default=(0, 0))
    _core.check_counts_passes(
        client, name, model._compiled, length, in_pass, isinstance(source, stim.Circuit)
    )


def _detectors_in(body: stim.Circuit | stim.DetectorErrorModel) -> int:
    """An error model's pass also names detectors of later ones."""
    return int((body * 2).num_detectors - body.num_detectors)
