"""Noise whose rate comes from a few known faults, which defeat the rule with less than half the distance."""

from collections import Counter
from collections.abc import Container

import numpy as np
import stim

from seamgrid import Decoder


def quiet_surface_code(distance: int, rounds: int, p: float) -> stim.DetectorErrorModel:
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z",
        distance=distance,
        rounds=rounds,
        after_clifford_depolarization=p,
        before_round_data_depolarization=p,
        after_reset_flip_probability=p,
        before_measure_flip_probability=p,
    )
    return circuit.detector_error_model(decompose_errors=True).flattened()


def errors_of(model: stim.DetectorErrorModel) -> tuple[np.ndarray, list[float]]:
    """What each error of a flat model flips, with its one observable last, and its chance."""
    errors = [line for line in model if line.type == "error"]
    flips = np.zeros((len(errors), model.num_detectors + 1), bool)
    for row, error in zip(flips, errors, strict=True):
        for target in error.targets_copy():
            if not target.is_separator():
                row[target.val if target.is_relative_detector_id() else -1] ^= True
    return flips, [error.args_copy()[0] for error in errors]


def circuit_of(model: stim.DetectorErrorModel, without: Container[int] = ()) -> stim.Circuit:
    """It has a qubit for each detector."""
    circuit, width = stim.Circuit(), model.num_detectors + 1
    for i, (flips, chance) in enumerate(zip(*errors_of(model), strict=True)):
        if i not in without:
            circuit.append("E", map(stim.target_x, np.flatnonzero(flips).tolist()), chance)
    circuit.append("M", range(width))
    for detector, place in model.get_detector_coordinates().items():
        circuit.append("DETECTOR", stim.target_rec(detector - width), place)
    circuit.append("OBSERVABLE_INCLUDE", stim.target_rec(-1), 0)
    return circuit


def failing_pairs(model: stim.DetectorErrorModel) -> dict[tuple[int, int], float]:
    """With their chances, by decoding all pairs."""
    decoder, (flips, chances), found = Decoder(model), errors_of(model), {}
    for last in range(1, len(flips)):
        shots = flips[:last] ^ flips[last]
        for first in np.flatnonzero(decoder.decode_batch(shots[:, :-1])[:, 0] != shots[:, -1]):
            found[first, last] = chances[first] * chances[last]
    return found


def one_failing_pair(p: float, chance: float) -> tuple[stim.Circuit, stim.DetectorErrorModel, float]:
    """Noise at d=5 without a few errors, so that only the pair nearest to `chance` fails.

    Also returns the decoder's model and that pair's chance.
    """
    model = quiet_surface_code(5, 2, p)
    pairs = failing_pairs(model)
    kept = min(pairs, key=lambda pair: abs(pairs[pair] - chance))
    dropped: set[int] = set()
    while left := [pair for pair in pairs if pair != kept and dropped.isdisjoint(pair)]:
        dropped.add(Counter(i for pair in left for i in pair if i not in kept).most_common(1)[0][0])
    return circuit_of(model, dropped), model, pairs[kept]


def _one_round_of_distance_13() -> stim.DetectorErrorModel:
    return stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=13, rounds=1, before_round_data_depolarization=4e-4
    ).detector_error_model(decompose_errors=True)


def four_trusted_links() -> tuple[stim.Circuit, stim.DetectorErrorModel, float]:
    """Returns the same for a surface code and a repetition code, both of distance 13.

    The decoder takes four links of the second to be so unlikely that they outweigh the other nine.
    """
    patch = _one_round_of_distance_13()
    first, chance = patch.num_detectors, 1e-4
    ends = ["L0", *(f"D{first + i}" for i in range(12)), ""]

    def model(chances: list[float]) -> stim.DetectorErrorModel:
        lines = [str(line) for line in patch if line.type == "error"]
        lines += [f"error({p}) {ends[i]} {ends[i + 1]}" for i, p in enumerate(chances)]
        return stim.DetectorErrorModel("\n".join(lines))

    return circuit_of(model([chance] * 13)), model([1e-7] * 4 + [2e-3] * 9), chance**4


def falsely_guided_links(guides: int, is_joined: bool) -> tuple[stim.Circuit, stim.DetectorErrorModel, float]:
    """The same two codes, which a rare error may join. The chance is only a lower bound of the rate.

    The decoder believes that ten links mostly fail with a guide. So the guides and the other three defeat it.
    """
    patch = _one_round_of_distance_13()
    first, chance, guide_chance = patch.num_detectors, 1e-4 * guides, 1e-4 * 15 ** (guides - 1)
    ends = ["L0", *(f"D{first + i}" for i in range(12)), ""]
    links = [f"{ends[i]} {ends[i + 1]}" for i in range(13)]
    backers = [f"D{first + 12 + 2 * i} D{first + 13 + 2 * i}" for i in range(guides)]
    lines = [str(line) for line in patch if line.type == "error"]
    lines += [f"error({chance}) {link}" for link in links[3:]]
    lines += [f"error({guide_chance}) {backer}" for backer in backers]
    observed = next(line for line in lines if line.endswith("L0") and "^" not in line).split()[1]
    lines += [f"error(1e-8) {observed} {ends[1]}"] * is_joined
    noise = stim.DetectorErrorModel("\n".join(lines + [f"error({chance}) {link}" for link in links[:3]]))
    lines += [f"error({chance / 100}) {link}" for link in links[:3]]
    lines += [f"error({chance}) {link} ^ {backers[i % guides]}" for i, link in enumerate(links[3:])]
    model = stim.DetectorErrorModel("\n".join(lines))
    events = np.isin(np.arange(model.num_detectors), [first + 2, *range(first + 12, model.num_detectors)])
    assert not Decoder(model).decode_batch(events[None])[0, 0], "the guides and three links don't fail"
    return circuit_of(noise), model, guide_chance**guides * chance**3
