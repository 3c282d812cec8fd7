"""`rounds_per_shot` counts a model's rounds, which needn't be its circuit's."""

import stim

from seamgrid._core import Error
from seamgrid.model import ENDLESS, Model, ModelRounds

_LONGEST_PERIOD = 1000  # That is looked for, in rounds.


def check_counts_passes(
    rounds_per_shot: int | None, source: stim.Circuit | stim.DetectorErrorModel, model: Model
) -> None:
    """Raises `Error` for a bare number, if a round of the model holds several passes of the loop."""
    if rounds_per_shot in (None, ENDLESS) or isinstance(rounds_per_shot, ModelRounds):
        return
    kinds = stim.CircuitRepeatBlock | stim.DemRepeatBlock
    loops = [
        (step.repeat_count, _detectors_in(step.body_copy())) for step in source if isinstance(step, kinds)
    ]
    _, in_pass = max(loops, key=lambda loop: loop[0] * loop[1], default=(0, 0))
    longer = next(filter(model.allows_length, range(model.rounds + 1, model.rounds + _LONGEST_PERIOD)), None)
    if longer is None:
        return
    added = model.first_detector(longer, rounds_per_shot=longer) - model.num_detectors
    in_round = added / (longer - model.rounds)
    if in_round > in_pass > 0:
        raise Error(
            f"each of this model's {model.rounds} rounds holds {in_round / in_pass:g} passes of the loop, "
            f"so `rounds_per_shot={rounds_per_shot}` could count either. Give a circuit "
            "of the length that you want, or the `rounds` of its `Model`"
        )


def _detectors_in(body: stim.Circuit | stim.DetectorErrorModel) -> int:
    """An error model's pass also names detectors of later ones."""
    return int((body * 2).num_detectors - body.num_detectors)
