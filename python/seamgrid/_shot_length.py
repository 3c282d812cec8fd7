"""`rounds_per_shot` counts a model's rounds, which needn't be its circuit's."""

import stim

from seamgrid import _core
from seamgrid.model import Model, ModelRounds


def shot_length(rounds_per_shot: int) -> _core.ShotLength:
    if not 0 <= rounds_per_shot < 2**64:
        raise _core.Error(f"a shot can't have {rounds_per_shot} rounds")
    if isinstance(rounds_per_shot, ModelRounds):
        return _core.ShotLength.in_model_rounds(rounds_per_shot, rounds_per_shot.detectors)
    return _core.ShotLength(rounds_per_shot)


def check_length_is_clear(
    client: _core.Client,
    name: _core.StreamName,
    length: int,
    source: stim.Circuit | stim.DetectorErrorModel | Model,
    model: Model,
) -> None:
    """Raises `Error` if a producer's shots of that length may not be those that are meant."""
    steps = () if isinstance(source, Model) else source
    kinds = stim.CircuitRepeatBlock | stim.DemRepeatBlock
    loops = [
        (step.repeat_count, _detectors_in(step.body_copy()), k)
        for k, step in enumerate(steps)
        if isinstance(step, kinds)
    ]
    _, in_pass, place = max(loops, key=lambda loop: loop[0] * loop[1], default=(0, 0, 0))
    after_loop = source[place + 1 :].num_detectors if isinstance(source, stim.Circuit) else 0
    _core.check_length_is_clear(
        client,
        name,
        model._compiled,
        shot_length(length),
        in_pass,
        after_loop,
        isinstance(source, stim.Circuit),
    )


def _detectors_in(body: stim.Circuit | stim.DetectorErrorModel) -> int:
    """An error model's pass also names detectors of later ones."""
    return int((body * 2).num_detectors - body.num_detectors)
