"""A surface code whose errors have pieces that are many rounds apart."""

import stim

from variants import memory, with_erasure, without_coordinates


def with_heralds_last(distance: int, rounds: int, erasure: float) -> stim.Circuit:
    circuit, heralds, count = stim.Circuit(), [], 0
    for step in with_erasure(memory(distance, 0.001, rounds=rounds), erasure):
        count += step.num_measurements
        if step.name == "DETECTOR" and step.gate_args_copy()[1] == -1:
            heralds.append(count + step.targets_copy()[0].value)
        else:
            circuit.append(step)
    return without_coordinates(circuit) + stim.Circuit(
        "\n".join(f"DETECTOR rec[{k - count}]" for k in heralds)
    )
